package core

import (
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
)

// encodeBalancers returns the load balancers of port. Every change of the result also puts the port, so its host gets it.
func encodeBalancers(tenant *model.Tenant, port model.Port) (messages []*sessionv1.Balancer) {
	for balancer := range tenant.BalancersOfPort(port) {
		messages = append(messages, &sessionv1.Balancer{
			Id: balancer.ID, Address: balancer.Address.AsSlice(), IsPublic: balancer.IsPublic(),
			Protocol: uint32(balancer.Protocol), PortRanges: balancer.PortRanges, Passthrough: balancer.IsPassthrough,
			HealthCheckPort: uint32(balancer.HealthCheck.Port), HealthCheckPath: balancer.HealthCheck.Path,
		})
	}
	return messages
}
