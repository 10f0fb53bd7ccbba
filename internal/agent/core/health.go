package core

// isHealthy reports whether the port may take a new connection of the load balancer.
func (*port) isHealthy(uint64) bool { return true }

// hasFailed reports whether the port must give up the load balancer's flows that are not TCP.
func (*port) hasFailed(uint64) bool { return false }
