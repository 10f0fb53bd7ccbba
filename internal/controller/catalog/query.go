package catalog

import (
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// FindTenant returns the state of the tenant with this name.
func (s *Shard) FindTenant(name string) (*model.Tenant, error) {
	entry, err := s.names.find(tenantScope, "tenant", name)
	return s.replica.Tenant(entry.id), err
}

// TenantName returns the name of a tenant, or "" if it does not exist.
func (s *Shard) TenantName(id uint64) string { return s.names.getName(tenantScope, id) }

// PortName returns the name of a port, or "" if it does not exist.
func (s *Shard) PortName(id uint64) string {
	if port, found := s.replica.Port(id); found {
		return s.names.getName(makeScope(port.TenantID(), kindPort), id)
	}
	return ""
}

// RuleName returns the name of a rule, or "" if it does not exist.
func (s *Shard) RuleName(tenantID, ruleID uint64) string {
	return s.names.getName(makeScope(tenantID, kindRule), ruleID)
}

// RouteName returns the name of a route or subnet, or "" if it does not exist.
func (s *Shard) RouteName(tenantID uint64, route model.Route) string {
	if route.Subnet {
		return s.names.getName(makeScope(tenantID, kindSubnet), route.ID)
	}
	return s.names.getName(makeScope(tenantID, kindRoute), route.ID)
}

func (s *Shard) describeTenant(entry nameEntry) *fathomv1.Tenant {
	tenant := s.replica.Tenant(entry.id)
	return &fathomv1.Tenant{
		Id:          entry.id,
		Name:        entry.name,
		Version:     tenant.Version(),
		Quota:       s.Quota(entry.id),
		SubnetCount: uint32(len(s.usages[entry.id].subnets)),
		PortCount:   uint32(tenant.PortCount()),
		RuleCount:   uint32(tenant.RuleCount()),
		RouteCount:  uint32(s.countRoutes(tenant)),
	}
}

// GetTenant returns the tenant with this name.
func (s *Shard) GetTenant(name string) (*fathomv1.Tenant, error) {
	entry, err := s.names.find(tenantScope, "tenant", name)
	if err != nil {
		return nil, err
	}
	return s.describeTenant(entry), nil
}

// ListTenants returns a page of the shard's tenants and the next page's cursor, or "".
func (s *Shard) ListTenants(page Page) ([]*fathomv1.Tenant, string, error) {
	return listPage(&s.names, tenantScope, page, s.describeTenant)
}

func getResource[T any](s *Shard, resource kind, tenantName, name string, describe func(nameEntry) *T) (*T, error) {
	tenant, err := s.FindTenant(tenantName)
	if err != nil {
		return nil, err
	}
	entry, err := s.names.find(makeScope(tenant.ID(), resource), "name", name)
	if err != nil {
		return nil, err
	}
	return describe(entry), nil
}

func listResources[T any](
	s *Shard, resource kind, tenantName string, page Page, describe func(nameEntry) T,
) ([]T, string, error) {
	tenant, err := s.FindTenant(tenantName)
	if err != nil {
		return nil, "", err
	}
	return listPage(&s.names, makeScope(tenant.ID(), resource), page, describe)
}

// GetSubnet returns a tenant's subnet.
func (s *Shard) GetSubnet(tenant, name string) (*fathomv1.Subnet, error) {
	return getResource(s, kindSubnet, tenant, name, s.describeSubnet)
}

func (s *Shard) makePortDescriber(tenant string) func(nameEntry) *fathomv1.Port {
	return func(entry nameEntry) *fathomv1.Port { return s.describePort(input.Trim(tenant), entry) }
}

// GetPort returns a tenant's port, with HostId but not Host.
func (s *Shard) GetPort(tenant, name string) (*fathomv1.Port, error) {
	return getResource(s, kindPort, tenant, name, s.makePortDescriber(tenant))
}

// GetRule returns a tenant's firewall rule.
func (s *Shard) GetRule(tenant, name string) (*fathomv1.FirewallRule, error) {
	return getResource(s, kindRule, tenant, name, s.describeRule)
}

// ListRules returns a page of a tenant's firewall rules and the next page's cursor, or "".
func (s *Shard) ListRules(tenant string, page Page) ([]*fathomv1.FirewallRule, string, error) {
	return listResources(s, kindRule, tenant, page, s.describeRule)
}

// GetRoute returns a tenant's route.
func (s *Shard) GetRoute(tenant, name string) (*fathomv1.Route, error) {
	return getResource(s, kindRoute, tenant, name, s.describeRoute)
}

// ListRoutes returns a page of a tenant's routes and the next page's cursor, or "".
func (s *Shard) ListRoutes(tenant string, page Page) ([]*fathomv1.Route, string, error) {
	return listResources(s, kindRoute, tenant, page, s.describeRoute)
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
