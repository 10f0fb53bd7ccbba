package catalog

import (
	"strings"

	"google.golang.org/protobuf/proto"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/model/resource"
)

var subnetKind = kinds.Kind{
	ID:      resource.Subnet,
	Plural:  "subnets",
	Message: (*fathomv1.Subnet)(nil),
	Describe: func(view kinds.View, entry kinds.Entry) proto.Message {
		return view.(*tenantView).describeSubnet(entry)
	},
	Count:            func(view kinds.View) int { return len(view.(*tenantView).usage.subnets) },
	SelectCountField: func(tenant *fathomv1.Tenant) *uint32 { return &tenant.SubnetCount },
	Quota: kinds.Quota{
		Default:           DefaultSubnetQuota,
		Max:               MaxSubnetQuota,
		SelectField:       func(quota *fathomv1.Quota) *uint32 { return &quota.MaxSubnets },
		SelectStoredField: func(settings *statev1.TenantSettings) *uint32 { return &settings.MaxSubnets },
	},
	Operations: []kinds.Operation{
		newBuiltinOperation(
			kinds.GrowthPolicy,
			func(w *write, operation *fathomv1.Operation_CreateSubnet) (*fathomv1.OperationResult, error) {
				return makeSubnetResult(w.createSubnet(operation.CreateSubnet, "prefix"))
			},
		),
		newBuiltinOperation(
			kinds.Policy{AllowsTenantToken: kinds.MatchAll, IsExemptFromMemoryLimit: omitsDNSSettings},
			func(w *write, operation *fathomv1.Operation_UpdateSubnet) (*fathomv1.OperationResult, error) {
				return makeSubnetResult(w.updateSubnet(operation.UpdateSubnet))
			},
		),
		newBuiltinOperation(
			kinds.NoGrowthPolicy,
			func(w *write, operation *fathomv1.Operation_DeleteSubnet) (*fathomv1.OperationResult, error) {
				return makeSubnetResult(w.deleteSubnet(operation.DeleteSubnet.GetName()))
			},
		),
	},
}

func makeSubnetResult(subnet *fathomv1.Subnet, err error) (*fathomv1.OperationResult, error) {
	return &fathomv1.OperationResult{Resource: &fathomv1.OperationResult_Subnet{Subnet: subnet}}, err
}

func omitsDNSSettings(operation *fathomv1.Operation) bool {
	update := operation.GetUpdateSubnet()
	return len(update.GetDnsServers()) == 0 && update.GetSearchDomain() == ""
}

var portKind = kinds.Kind{
	ID:      resource.Port,
	Plural:  "ports",
	Message: (*fathomv1.Port)(nil),
	Describe: func(view kinds.View, entry kinds.Entry) proto.Message {
		return view.(*tenantView).GetPortByID(entry.ID)
	},
	Count:            func(view kinds.View) int { return view.GetReplica().PortCount() },
	SelectCountField: func(tenant *fathomv1.Tenant) *uint32 { return &tenant.PortCount },
	Quota: kinds.Quota{
		Default:           DefaultPortQuota,
		Max:               MaxPortQuota,
		SelectField:       func(quota *fathomv1.Quota) *uint32 { return &quota.MaxPorts },
		SelectStoredField: func(settings *statev1.TenantSettings) *uint32 { return &settings.MaxPorts },
	},
	Operations: []kinds.Operation{
		newBuiltinOperation(
			kinds.Policy{AllowsTenantToken: omitsOperatorFields},
			func(w *write, operation *fathomv1.Operation_CreatePort) (*fathomv1.OperationResult, error) {
				return makePortResult(w.createPort(operation.CreatePort))
			},
		),
		newBuiltinOperation(
			kinds.Policy{AllowsTenantToken: omitsOperatorFields, IsExemptFromMemoryLimit: fitsInlineRecord},
			func(w *write, operation *fathomv1.Operation_UpdatePort) (*fathomv1.OperationResult, error) {
				return makePortResult(w.updatePort(operation.UpdatePort))
			},
		),
		newBuiltinOperation(
			kinds.Policy{IsExemptFromMemoryLimit: kinds.MatchAll},
			func(w *write, operation *fathomv1.Operation_MovePort) (*fathomv1.OperationResult, error) {
				return makePortResult(w.movePort(operation.MovePort))
			},
		),
		newBuiltinOperation(
			kinds.NoGrowthPolicy,
			func(w *write, operation *fathomv1.Operation_DeletePort) (*fathomv1.OperationResult, error) {
				return makePortResult(w.deletePort(operation.DeletePort))
			},
		),
	},
}

func makePortResult(port *fathomv1.Port, err error) (*fathomv1.OperationResult, error) {
	// One allocation holds both values.
	values := &struct {
		result   fathomv1.OperationResult
		resource fathomv1.OperationResult_Port
	}{resource: fathomv1.OperationResult_Port{Port: port}}
	values.result.Resource = &values.resource
	return &values.result, err
}

// omitsOperatorFields reports whether a port's creation or update neither binds it nor changes a rate limit.
func omitsOperatorFields(operation *fathomv1.Operation) bool {
	return operation.GetCreatePort().GetHost() == "" && !setsRateLimit(operation)
}

// fitsInlineRecord reports whether a port's update sets nothing that needs another record in a replica.
func fitsInlineRecord(operation *fathomv1.Operation) bool {
	const maxInlineTagCount = 4
	addresses := operation.GetUpdatePort().GetAddresses()
	repeatsFamily := len(addresses) > 2 ||
		len(addresses) == 2 && strings.Contains(addresses[0], ":") == strings.Contains(addresses[1], ":")
	setsAccess := len(operation.GetUpdatePort().GetPublicAddresses()) > 0 || operation.GetUpdatePort().GetNat() != ""
	return !repeatsFamily && !setsAccess && len(operation.GetUpdatePort().GetTags()) <= maxInlineTagCount
}

var ruleKind = kinds.Kind{
	ID:               resource.Rule,
	Plural:           "rules",
	Message:          (*fathomv1.FirewallRule)(nil),
	Describe:         func(view kinds.View, entry kinds.Entry) proto.Message { return view.(*tenantView).describeRule(entry) },
	Count:            func(view kinds.View) int { return view.GetReplica().RuleCount() },
	SelectCountField: func(tenant *fathomv1.Tenant) *uint32 { return &tenant.RuleCount },
	Quota: kinds.Quota{
		Default:           DefaultRuleQuota,
		Max:               MaxRuleQuota,
		SelectField:       func(quota *fathomv1.Quota) *uint32 { return &quota.MaxRules },
		SelectStoredField: func(settings *statev1.TenantSettings) *uint32 { return &settings.MaxRules },
	},
	Operations: []kinds.Operation{
		newBuiltinOperation(
			kinds.GrowthPolicy,
			func(w *write, operation *fathomv1.Operation_CreateRule) (*fathomv1.OperationResult, error) {
				return makeRuleResult(w.createRule(operation.CreateRule))
			},
		),
		// The server has a separate, lower memory limit for rules with long lists.
		newBuiltinOperation(
			kinds.NoGrowthPolicy,
			func(w *write, operation *fathomv1.Operation_UpdateRule) (*fathomv1.OperationResult, error) {
				return makeRuleResult(w.updateRule(operation.UpdateRule))
			},
		),
		newBuiltinOperation(
			kinds.NoGrowthPolicy,
			func(w *write, operation *fathomv1.Operation_DeleteRule) (*fathomv1.OperationResult, error) {
				return makeRuleResult(w.deleteRule(operation.DeleteRule.GetName()))
			},
		),
	},
}

func makeRuleResult(rule *fathomv1.FirewallRule, err error) (*fathomv1.OperationResult, error) {
	return &fathomv1.OperationResult{Resource: &fathomv1.OperationResult_Rule{Rule: rule}}, err
}
