package access

import (
	"context"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
)

// maxListedHosts bounds a list of pending or blocking hosts.
const maxListedHosts = 1000

// GetHostName returns "" unless caller is an operator.
func GetHostName(set *shards.Set, caller Caller, hostID uint64) string {
	if !caller.IsOperator() {
		return ""
	}
	return apicall.FormatName(set.System.FindHostByID(hostID).Name, hostID)
}

// ListHostNames returns the first maxListedHosts names of hosts, or none unless caller is an operator.
func ListHostNames(set *shards.Set, caller Caller, hosts map[uint64]struct{}) (names []string) {
	if !caller.IsOperator() {
		return nil
	}
	for hostID := range hosts {
		names = append(names, GetHostName(set, caller, hostID))
	}
	slices.Sort(names)
	return names[:min(len(names), maxListedHosts)]
}

// DescribeResultHosts applies DescribePortHosts to the ports in responses. The writes are saved, so after an error a port
// only lacks its host's name.
func DescribeResultHosts(ctx context.Context, set *shards.Set, responses ...*fathomv1.WriteResponse) {
	ports := make([]*fathomv1.Port, 0, len(responses))
	for _, response := range responses {
		for _, result := range response.GetResults() {
			if port := result.GetPort(); port != nil {
				ports = append(ports, port)
			}
		}
	}
	_ = DescribePortHosts(ctx, set, ports...)
}

// DescribePortHosts applies describePortHost to ports, once the local registry has their hosts.
func DescribePortHosts(ctx context.Context, set *shards.Set, ports ...*fathomv1.Port) error {
	caller := GetCaller(ctx)
	describe := func(state machine.SystemState) {
		for _, port := range ports {
			describePortHost(caller, state, port)
		}
	}
	set.System.Read(describe)
	if !slices.ContainsFunc(ports, func(port *fathomv1.Port) bool {
		return port.GetHostId() != 0 && port.GetHost() == ""
	}) {
		return nil
	}
	if err := set.WaitForShard(ctx, model.SystemShard); err != nil {
		return err
	}
	set.System.Read(describe)
	return nil
}

// describePortHost names the port's host for an operator, and hides it from others. It also adds the DNS name, which would
// only enlarge the results that the shards retain.
func describePortHost(caller Caller, state machine.SystemState, port *fathomv1.Port) {
	port.DnsName = input.FormatPortDNSName(port.GetName())
	if !caller.IsOperator() {
		port.HostId = 0
	} else if host, ok := state.Registry.Replica().Host(port.GetHostId()); ok {
		port.Host = host.Name
	}
}
