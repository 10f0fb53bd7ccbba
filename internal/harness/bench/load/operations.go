package load

import (
	"fmt"
	"strconv"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
)

// A resource is named after its index in the plan.
func formatPortName(port int32) string   { return "p" + strconv.Itoa(int(port)) }
func formatRuleName(rule int32) string   { return "f" + strconv.Itoa(int(rule)) }
func formatRouteName(route int32) string { return "r" + strconv.Itoa(int(route)) }
func formatHostName(host uint32) string  { return "host-" + strconv.Itoa(int(host)) }

func formatTags(tag uint8) []string {
	if tag == 0 {
		return nil
	}
	return []string{"t" + strconv.Itoa(int(tag))}
}

func (d *Driver) buildCreatePort(index int32) *fathomv1.Operation {
	port := d.plan.Ports[index]
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{
		Name: formatPortName(index), Host: formatHostName(port.Host), Addresses: []string{d.plan.GetAddress(index).String()},
		Tags: formatTags(port.Tag), IpForwarding: port.IPForwarding,
	}}}
}

func buildDeletePort(index int32) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: formatPortName(index)}}}
}

func (d *Driver) buildCreateRule(index int32) *fathomv1.Operation {
	rule := d.plan.Rules[index]
	result := &fathomv1.FirewallRule{
		Name: formatRuleName(index), Direction: "ingress", Action: "allow", Protocol: "udp", Priority: new(uint32(rule.Priority)),
		Ports:      []string{strconv.Itoa(int(rule.FirstPort))},
		RemoteTags: formatTags(rule.RemoteTag), TargetTags: formatTags(rule.TargetTag),
	}
	if rule.Egress {
		result.Direction = "egress"
	}
	if rule.Deny {
		result.Action = "deny"
	}
	if rule.TCP {
		result.Protocol = "tcp"
	}
	if rule.LastPort != rule.FirstPort {
		result.Ports[0] = fmt.Sprintf("%d-%d", rule.FirstPort, rule.LastPort)
	}
	if rule.RemotePrefix.IsValid() {
		result.RemotePrefixes = []string{rule.RemotePrefix.String()}
	}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: result}}
}

func (d *Driver) buildCreateRoute(index int32) *fathomv1.Operation {
	route := d.plan.Routes[index]
	result := &fathomv1.Route{Name: formatRouteName(index), Prefix: route.Prefix.String(), NextHop: "drop"}
	if route.NextHop != plan.None {
		result.NextHop = formatPortName(route.NextHop)
	}
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRoute{CreateRoute: result}}
}

// buildOperations returns the operations of change, adapted to the refusals of earlier changes:
// it omits resources that do not exist, and a boot first deletes a port that still holds its address.
func (d *Driver) buildOperations(change *plan.Change) (operations []*fathomv1.Operation) {
	add := func(operation *fathomv1.Operation) { operations = append(operations, operation) }
	for index := change.Resources.First; index < change.Resources.End(); index++ {
		switch change.Kind {
		case plan.CreatePort:
			if predecessor := d.plan.Ports[index].Predecessor; predecessor != plan.None && d.addressHolders[predecessor] != plan.None {
				d.addressHolders[index] = d.addressHolders[predecessor]
				add(buildDeletePort(d.addressHolders[index]))
			}
			add(d.buildCreatePort(index))
		case plan.DeletePort:
			if holder := d.addressHolders[index]; holder != plan.None {
				add(buildDeletePort(holder))
			}
		case plan.MovePort:
			if d.addressHolders[index] == index {
				add(&fathomv1.Operation{Kind: &fathomv1.Operation_MovePort{MovePort: &fathomv1.MovePort{Name: formatPortName(index), Host: formatHostName(change.Host)}}})
			}
		case plan.CreateRule:
			add(d.buildCreateRule(index))
		case plan.DeleteRule:
			if d.existsRule[index] {
				add(&fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: formatRuleName(index)}}})
			}
		case plan.CreateRoute:
			add(d.buildCreateRoute(index))
		case plan.DeleteRoute:
			if d.existsRoute[index] {
				add(&fathomv1.Operation{Kind: &fathomv1.Operation_DeleteRoute{DeleteRoute: &fathomv1.DeleteResource{Name: formatRouteName(index)}}})
			}
		}
	}
	return operations
}

// noteSaved updates the driver's knowledge of resources after the operations of kind were saved.
// results holds the results of those operations, in order.
func (d *Driver) noteSaved(kind plan.ChangeKind, resources plan.Range, results []*fathomv1.OperationResult) {
	for index := resources.First; index < resources.End(); index++ {
		switch kind {
		case plan.CreatePort:
			if d.addressHolders[index] != plan.None {
				results = results[1:] // The deletion of the previous holder.
			}
			d.addressHolders[index] = index
			d.portIDs[index].Store(results[0].GetPort().GetId())
			results = results[1:]
		case plan.DeletePort:
			d.addressHolders[index] = plan.None
		case plan.CreateRule:
			d.existsRule[index] = true
		case plan.CreateRoute:
			d.existsRoute[index] = true
		}
	}
}
