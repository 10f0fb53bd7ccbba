package core

import (
	"fmt"

	"google.golang.org/protobuf/encoding/prototext"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// parseOperation returns the operation that format and arguments describe in protobuf's text format.
func parseOperation(format string, arguments ...any) *fathomv1.Operation {
	operation := &fathomv1.Operation{}
	if err := prototext.Unmarshal(fmt.Appendf(nil, format, arguments...), operation); err != nil {
		panic(err)
	}
	return operation
}

func newCreateTenant() *fathomv1.Operation {
	return &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/16"}}},
	}
}

func newDeleteTenant() *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{DeleteTenant: &fathomv1.DeleteTenant{Force: true}}}
}

func newCreatePort(port *fathomv1.CreatePort) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: port}}
}

func newUpdatePort(port *fathomv1.UpdatePort) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: port}}
}

func newMovePort(name string, hostIndex int) *fathomv1.Operation {
	return &fathomv1.Operation{
		Kind: &fathomv1.Operation_MovePort{MovePort: &fathomv1.MovePort{Name: name, Host: formatHostName(hostIndex)}},
	}
}

func newDeletePort(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: name}}}
}

// newDenyRule returns the creation of rule as an ingress deny rule.
func newDenyRule(rule *fathomv1.FirewallRule) *fathomv1.Operation {
	rule.Direction = "ingress"
	rule.Action = "deny"
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule}}
}

func newDeleteRule(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: name}}}
}

func newCreateRoute(name, prefix, nextHop string) *fathomv1.Operation {
	return &fathomv1.Operation{
		Kind: &fathomv1.Operation_CreateRoute{CreateRoute: &fathomv1.Route{Name: name, Prefix: prefix, NextHop: nextHop}},
	}
}

func newDeleteRoute(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRoute{DeleteRoute: &fathomv1.DeleteResource{Name: name}}}
}
