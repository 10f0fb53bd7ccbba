package catalog

import (
	"reflect"
	"slices"

	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/resource"
)

// TenantName returns the name of a tenant, or "" if it does not exist.
func (s *Shard) TenantName(id uint64) string { return s.names.getName(tenantScope, id) }

// PortName returns the name of a port, or "" if it does not exist.
func (s *Shard) PortName(id uint64) string {
	if port, found := s.replica.Port(id); found {
		return s.names.getName(makeScope(port.TenantID(), resource.Port), id)
	}
	return ""
}

// GetResourceName returns the name of one of a tenant's resources, or "" if it does not exist.
func (s *Shard) GetResourceName(tenantID uint64, kind resource.KindID, id uint64) string {
	return s.names.getName(makeScope(tenantID, kind), id)
}

// RuleName returns the name of a rule, or "" if it does not exist.
func (s *Shard) RuleName(tenantID, ruleID uint64) string {
	return s.GetResourceName(tenantID, resource.Rule, ruleID)
}

func (s *Shard) describeTenantEntry(entry nameEntry) *fathomv1.Tenant {
	return s.newView(s.replica.Tenant(entry.id)).describeTenant(entry.name, feature.Latest)
}

// GetTenant returns the tenant with this name.
func (s *Shard) GetTenant(name string) (*fathomv1.Tenant, error) {
	entry, err := s.names.find(tenantScope, "tenant", name)
	if err != nil {
		return nil, err
	}
	return s.describeTenantEntry(entry), nil
}

// ListTenants returns a page of the shard's tenants and the next page's cursor, or "".
func (s *Shard) ListTenants(page Page) ([]*fathomv1.Tenant, string, error) {
	return listPage(&s.names, tenantScope, page, s.describeTenantEntry)
}

func (s *Shard) describeResource(kind *registeredKind, tenantName, name string) (proto.Message, error) {
	tenant, err := s.FindTenant(tenantName)
	if err != nil {
		return nil, err
	}
	entry, err := s.names.find(makeScope(tenant.ID(), kind.ID), "name", name)
	if err != nil {
		return nil, err
	}
	return kind.Describe(s.newView(tenant), entry.export()), nil
}

// GetResource returns a tenant's resource of the kind whose message is T. A port has HostId but not Host.
func GetResource[T any](s *Shard, tenantName, name string) (*T, error) {
	message, err := s.describeResource(kindsByMessage[reflect.TypeFor[*T]()], tenantName, name)
	if err != nil {
		return nil, err
	}
	return any(message).(*T), nil
}

// ListResources returns a page of a tenant's resources of the kind whose message is T, and the next page's cursor, or "".
// The cursor is a name, so ports and subnets, which can be renamed, have ListPorts and ListSubnets instead.
func ListResources[T any](s *Shard, tenantName string, page Page) ([]*T, string, error) {
	tenant, err := s.FindTenant(tenantName)
	if err != nil {
		return nil, "", err
	}
	kind, view := kindsByMessage[reflect.TypeFor[*T]()], s.newView(tenant)
	return listPage(&s.names, view.getScope(kind.ID), page, func(entry nameEntry) *T {
		return any(kind.Describe(view, entry.export())).(*T)
	})
}

// GetSubnet returns a tenant's subnet.
func (s *Shard) GetSubnet(tenant, name string) (*fathomv1.Subnet, error) {
	return GetResource[fathomv1.Subnet](s, tenant, name)
}

// GetPort returns a tenant's port, with HostId but not Host.
func (s *Shard) GetPort(tenant, name string) (*fathomv1.Port, error) {
	return GetResource[fathomv1.Port](s, tenant, name)
}

// GetRule returns a tenant's firewall rule.
func (s *Shard) GetRule(tenant, name string) (*fathomv1.FirewallRule, error) {
	return GetResource[fathomv1.FirewallRule](s, tenant, name)
}

// ListRules returns a page of a tenant's firewall rules and the next page's cursor, or "".
func (s *Shard) ListRules(tenant string, page Page) ([]*fathomv1.FirewallRule, string, error) {
	return ListResources[fathomv1.FirewallRule](s, tenant, page)
}

// GetPortByID returns the port with this ID, or nil.
func (s *Shard) GetPortByID(id uint64) *fathomv1.Port {
	port, found := s.replica.Port(id)
	if !found {
		return nil
	}
	return s.describePort(s.TenantName(port.TenantID()), nameEntry{id: id, name: s.PortName(id)})
}

// ListPortIDsOnHost returns the IDs of the shard's ports on a host, in ascending order.
func (s *Shard) ListPortIDsOnHost(hostID uint64) []uint64 {
	var ids []uint64
	for port := range s.replica.PortsOnHost(hostID) {
		ids = append(ids, port.ID())
	}
	slices.Sort(ids)
	return ids
}

// ListPortsOnHost returns the shard's ports on a host, ordered by ID.
func (s *Shard) ListPortsOnHost(hostID uint64) []*fathomv1.Port {
	var ports []*fathomv1.Port
	for _, id := range s.ListPortIDsOnHost(hostID) {
		ports = append(ports, s.GetPortByID(id))
	}
	return ports
}
