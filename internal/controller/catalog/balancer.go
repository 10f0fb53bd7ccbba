package catalog

// Load balancers share the allocation of addresses and tags with ports, so they are part of this package.

import (
	"cmp"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/external"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

// The default quota of load balancers, and the highest that an operator can set.
const (
	DefaultBalancerQuota = 50
	MaxBalancerQuota     = 1000
)

var balancerKind = kinds.Kind{
	ID:      balancer.Kind,
	Plural:  "load_balancers",
	Message: (*fathomv1.LoadBalancer)(nil),
	Describe: func(view kinds.View, entry kinds.Entry) proto.Message {
		return view.(*tenantView).describeBalancer(entry)
	},
	Count:            func(view kinds.View) int { return getBalancers(view.GetReplica()).Len() },
	SelectCountField: func(tenant *fathomv1.Tenant) *uint32 { return &tenant.LoadBalancerCount },
	Quota: kinds.Quota{
		Default:     DefaultBalancerQuota,
		Max:         MaxBalancerQuota,
		SelectField: func(quota *fathomv1.Quota) *uint32 { return &quota.MaxLoadBalancers },
	},
	Operations: []kinds.Operation{
		newBuiltinOperation(kinds.GrowthPolicy, (*write).createBalancer),
		newBuiltinOperation(kinds.GrowthPolicy, (*write).updateBalancer),
		newBuiltinOperation(kinds.NoGrowthPolicy, (*write).deleteBalancer),
	},
	ListReferences: func(tenant *model.Tenant) iter.Seq[uint64] {
		var ids []uint64
		for _, record := range getBalancers(tenant).All() {
			if record.IsPublic() {
				ids = append(ids, record.PublicAddressID)
			}
		}
		return slices.Values(ids)
	},
}

func getBalancers(tenant *model.Tenant) *resource.Records[*model.Balancer] {
	return balancer.GetRecords(tenant.GenericTables())
}

func (v *tenantView) getBalancerName(record *model.Balancer) string {
	return v.GetName(balancer.Kind, record.ID)
}

// countBalancerUse adds the tags and addresses of the tenant's load balancers. A shared address counts once.
func (u *tenantUsage) countBalancerUse(tenant *model.Tenant, settings *statev1.TenantSettings) {
	for _, record := range getBalancers(tenant).All() {
		u.countTagUse(tenant.ID(), uint64(record.BackendTag), 1)
		if findInternalBalancer(tenant, record.Address) == record {
			subnet, _ := tenant.MatchRoute(record.Address)
			u.countAddressUse(subnet, record.Address, isFormerBroadcast(settings, record.Address), 1)
		}
	}
}

func (w *write) createBalancer(operation *fathomv1.Operation_CreateLoadBalancer) (*fathomv1.OperationResult, error) {
	entry, err := w.Create(balancer.Kind, operation.CreateLoadBalancer.GetName())
	if err != nil {
		return nil, err
	}
	return w.putBalancer(entry, nil, operation.CreateLoadBalancer)
}

func (w *write) updateBalancer(operation *fathomv1.Operation_UpdateLoadBalancer) (*fathomv1.OperationResult, error) {
	update := operation.UpdateLoadBalancer
	entry, err := w.Find(balancer.Kind, update.GetName())
	if err != nil {
		return nil, err
	}
	current := w.describeBalancer(entry)
	desired := current.CloneVT()
	replacesAddress := false
	err = kinds.ReplaceFields(update.UpdateFields, []kinds.Field{
		kinds.NewField("address", update.Address != "", kinds.AssignValue(&replacesAddress, true)),
		kinds.NewField("subnet", update.Subnet != "", kinds.AssignValue(&replacesAddress, true)),
		kinds.NewField("public_address", update.PublicAddress != "", kinds.AssignValue(&replacesAddress, true)),
		kinds.NewField("protocol", update.Protocol != "", kinds.AssignValue(&desired.Protocol, update.Protocol)),
		kinds.NewField("ports", len(update.Ports) > 0, kinds.AssignValue(&desired.Ports, update.Ports)),
		kinds.NewField("backend_tag", update.BackendTag != "", kinds.AssignValue(&desired.BackendTag, update.BackendTag)),
		kinds.NewField("health_check", update.HealthCheck != "", kinds.AssignValue(&desired.HealthCheck, update.HealthCheck)),
		kinds.NewField("passthrough", update.Passthrough, kinds.AssignValue(&desired.Passthrough, update.Passthrough)),
	})
	if err != nil {
		return nil, err
	}
	// An internal address stays unless the update names another one, or another subnet.
	isAddressKept := desired.PublicAddress == "" && update.Address == "" && update.PublicAddress == "" &&
		input.Trim(cmp.Or(update.Subnet, desired.Subnet)) == desired.Subnet
	if replacesAddress && !isAddressKept {
		desired.Address, desired.Subnet, desired.PublicAddress = update.Address, update.Subnet, update.PublicAddress
	}
	return w.putBalancer(entry, current, desired)
}

// putBalancer creates or replaces the load balancer of entry. current describes the one that it replaces, or is nil.
func (w *write) putBalancer(entry kinds.Entry, current, message *fathomv1.LoadBalancer) (*fathomv1.OperationResult, error) {
	desired, err := input.NormalizeBalancer(message)
	if err != nil {
		return nil, err
	}
	settings, _ := input.ParseBalancerSettings(desired)
	tagIDs, err := w.acquireTags("backend_tag", []string{settings.BackendTag})
	if err != nil {
		return nil, err
	}
	record := &model.Balancer{
		ID: entry.ID, Protocol: settings.Protocol, PortRanges: settings.PortRanges, BackendTag: model.TagID(tagIDs[0]),
		IsPassthrough: settings.IsPassthrough, HealthCheck: balancer.HealthCheck{Port: settings.HealthCheckPort, Path: settings.HealthCheckPath},
	}
	if input.IsDNSLabel(entry.Name) {
		record.Label = entry.Name
	}
	previous := w.tenant.GetBalancer(entry.ID)
	if previous != nil {
		w.releaseBalancer(previous)
	}
	if err := w.claimBalancerAddress(record, desired); err != nil {
		return nil, err
	}
	if err := input.CheckPublicPorts(current, desired); err != nil && w.featureVersion >= feature.Version6 {
		return nil, err
	}
	if count := w.usage.referenceCounts.Get(entry.ID); count > 0 && !record.CanBeNextHop() {
		return nil, input.NewError(input.FailedPrecondition, "name", entry.Name,
			"is the next hop of routes (%d), so it must keep passthrough, the protocol any and no public address", count)
	}
	w.markBalancerChange(previous, record)
	w.Mutate(resource.WrapMutation(resource.NewPut(balancer.Kind, entry.ID, record)))
	return makeBalancerResult(w.describeBalancer(entry)), nil
}

func (w *write) deleteBalancer(operation *fathomv1.Operation_DeleteLoadBalancer) (*fathomv1.OperationResult, error) {
	entry, err := w.Find(balancer.Kind, operation.DeleteLoadBalancer.GetName())
	if err != nil {
		return nil, err
	}
	if err := w.Delete(balancer.Kind, entry); err != nil {
		return nil, err
	}
	description, record := w.describeBalancer(entry), w.tenant.GetBalancer(entry.ID)
	w.releaseBalancer(record)
	w.markBalancerChange(record, nil)
	w.Mutate(resource.WrapMutation(resource.NewDeletion(balancer.Kind, entry.ID)))
	return makeBalancerResult(description), nil
}

// releaseBalancer releases the tag and the address of a load balancer that is still in the replica.
func (w *write) releaseBalancer(record *model.Balancer) {
	w.releaseTags([]uint32{uint32(record.BackendTag)})
	w.changeBalancerAddressUse(record, -1)
}

func makeBalancerResult(description *fathomv1.LoadBalancer) *fathomv1.OperationResult {
	return &fathomv1.OperationResult{Resource: &fathomv1.OperationResult_LoadBalancer{LoadBalancer: description}}
}

func (v *tenantView) describeBalancer(entry kinds.Entry) *fathomv1.LoadBalancer {
	record := v.tenant.GetBalancer(entry.ID)
	settings := input.BalancerSettings{
		Protocol: record.Protocol, PortRanges: record.PortRanges, BackendTag: v.GetName(resource.Tag, uint64(record.BackendTag)),
		HealthCheckPort: record.HealthCheck.Port, HealthCheckPath: record.HealthCheck.Path, IsPassthrough: record.IsPassthrough,
	}
	description := settings.Format()
	description.Id, description.Name, description.Address = entry.ID, entry.Name, record.Address.String()
	description.DnsName = input.FormatBalancerDNSName(entry.Name)
	description.BackendCount = uint32(len(v.tenant.ListBackendIDs(record)))
	if record.IsPublic() {
		description.PublicAddress = v.GetName(external.PublicAddressKind, record.PublicAddressID)
	} else {
		subnet, _ := v.tenant.MatchRoute(record.Address)
		description.Subnet = v.GetName(resource.Subnet, subnet.ID)
	}
	return description
}

// GetLoadBalancer returns a load balancer with its backends, in order of name. It sets the health of only those backends
// that cannot serve whatever their guests do.
func (s *Shard) GetLoadBalancer(tenantName, name string) (*fathomv1.LoadBalancer, error) {
	description, err := GetResource[fathomv1.LoadBalancer](s, tenantName, name)
	if err != nil {
		return nil, err
	}
	tenant, _ := s.FindTenant(tenantName)
	record := tenant.GetBalancer(description.Id)
	for _, portID := range tenant.ListBackendIDs(record) {
		port, _ := tenant.Port(portID)
		backend := &fathomv1.Backend{Port: s.PortName(portID), PortId: portID, Draining: port.IsDraining(), Health: "unknown"}
		if port.HostID() == 0 {
			backend.Health, backend.Reason = "unhealthy", "the port is not bound to a host"
		} else if !port.CanServe(record) {
			backend.Health, backend.Reason = "unhealthy", "the port has no address of the load balancer's family"
		}
		description.Backends = append(description.Backends, backend)
	}
	slices.SortFunc(description.Backends, func(a, b *fathomv1.Backend) int { return cmp.Compare(a.Port, b.Port) })
	return description, nil
}
