package geneve

// ControlHealthQuery asks a host for the health of the binding Destination as a backend of the load balancer whose ID is in
// OpenerPortID. The answer has FlagReply, and repeats those fields and the token in Version. Both bodies are a relay address
// and a backendhealth.Status. A gateway passes the message on like a ControlRelay if that address is valid and HopCount is 0.
const ControlHealthQuery ControlType = 19

// MakeBalancerToken returns the Token by which a gateway names the load balancer of a routed packet, so that the backend's host
// applies only that one's health check. The low byte of an ID is the shard, which a tenant's load balancers have in common.
func MakeBalancerToken(balancerID uint64) uint32 { return uint32(balancerID >> 8) }
