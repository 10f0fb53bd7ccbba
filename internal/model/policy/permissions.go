package policy

import "slices"

// ServiceSet is a set of services, each numbered protocol<<16 | port. It lists,
// in ascending order, the first number of each run of members and the first number
// after the run. Equal sets have equal slices.
type ServiceSet []uint32

const (
	portCount     = 1 << 16
	protocolCount = 256
	boundaryBytes = 4
)

// Contains reports whether service is in the set.
func (s ServiceSet) Contains(service Service) bool {
	return s.containsNumber(uint32(service.Protocol)*portCount + uint32(service.Port))
}

func (s ServiceSet) containsNumber(number uint32) bool {
	count, _ := slices.BinarySearch(s, number+1)
	return count%2 == 1
}

// Permissions is the firewall's result for every packet of a path. It does not
// refer to the tenant's state, so a direct rule can store it.
type Permissions struct {
	// Forward holds the services that the source may send to.
	Forward ServiceSet
	// Reply holds the services of the source that the destination may open connections to.
	Reply ServiceSet
	// Denied holds the services that a deny rule, rather than the implied one, keeps out of Forward.
	Denied ServiceSet
}

// Permits gives the result of Path.Permits for the path to destinationPortID. It does not allocate.
func (p *Permissions) Permits(traffic Traffic, destinationPortID uint64) bool {
	if p.Forward.Contains(traffic.Service) {
		return true
	}
	isExplicitlyDenied := p.Denied.Contains(traffic.Service)
	return traffic.mayPassAsReply(destinationPortID, isExplicitlyDenied) && p.Reply.Contains(traffic.Opening)
}

// Equal reports whether both have the same sets.
func (p *Permissions) Equal(other *Permissions) bool {
	return slices.Equal(p.Forward, other.Forward) && slices.Equal(p.Reply, other.Reply) &&
		slices.Equal(p.Denied, other.Denied)
}

// IsEmpty reports whether no packet is permitted.
func (p *Permissions) IsEmpty() bool { return len(p.Forward)+len(p.Reply) == 0 }

// Size returns the bytes that the sets occupy.
func (p *Permissions) Size() int {
	return boundaryBytes * (len(p.Forward) + len(p.Reply) + len(p.Denied))
}
