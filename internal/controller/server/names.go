package server

import (
	"context"
	"slices"
	"strconv"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
)

// formatName returns name, or "#" and the ID for a resource that no longer exists. ID 0 gives "".
func formatName(name string, id uint64) string {
	if name == "" && id != 0 {
		return "#" + strconv.FormatUint(id, 10)
	}
	return name
}

func (s *Shards) getTenantName(tenantID uint64) (name string) {
	s.readShardOfID(tenantID, func(state machine.TenantState) { name = state.Catalog.TenantName(tenantID) })
	return formatName(name, tenantID)
}

func (s *Shards) getPortName(portID uint64) (name string) {
	s.readShardOfID(portID, func(state machine.TenantState) { name = state.Catalog.PortName(portID) })
	return formatName(name, portID)
}

// getHostName returns "" unless caller is an operator.
func (s *Shards) getHostName(caller caller, hostID uint64) string {
	if !caller.isOperator() {
		return ""
	}
	var host model.Host
	s.system.Read(func(state machine.SystemState) { host, _ = state.Registry.Replica().Host(hostID) })
	return formatName(host.Name, hostID)
}

// listHostNames returns the first maxListedHosts names of hosts, or none unless caller is an operator.
func (s *Shards) listHostNames(caller caller, hosts hostSet) (names []string) {
	if !caller.isOperator() {
		return nil
	}
	for hostID := range hosts {
		names = append(names, s.getHostName(caller, hostID))
	}
	slices.Sort(names)
	return names[:min(len(names), maxListedHosts)]
}
func (s *Shards) describeResultHosts(caller caller, response *fathomv1.WriteResponse) {
	s.system.Read(func(state machine.SystemState) {
		for _, result := range response.GetResults() {
			if port := result.GetPort(); port != nil {
				describePortHost(caller, state, port)
			}
		}
	})
}

// describePortHost names the port's host for an operator, and hides it from others.
func describePortHost(caller caller, state machine.SystemState, port *fathomv1.Port) {
	if !caller.isOperator() {
		port.HostId = 0
	} else if host, ok := state.Registry.Replica().Host(port.GetHostId()); ok {
		port.Host = host.Name
	}
}

// describePortHosts applies describePortHost to ports, once the local registry has their hosts.
func (s *Shards) describePortHosts(ctx context.Context, ports ...*fathomv1.Port) error {
	caller := getCaller(ctx)
	describe := func(state machine.SystemState) {
		for _, port := range ports {
			describePortHost(caller, state, port)
		}
	}
	s.system.Read(describe)
	if !slices.ContainsFunc(ports, func(port *fathomv1.Port) bool { return port.GetHostId() != 0 && port.GetHost() == "" }) {
		return nil
	}
	if err := s.waitForShard(ctx, model.SystemShard); err != nil {
		return err
	}
	s.system.Read(describe)
	return nil
}
