package guest

import (
	"cmp"
	"net/netip"
	"slices"
	"sync"

	"fathom.example/fathom/internal/agent/core"
)

type neighborState uint8

const (
	// neighborUnresolved is an address whose packets wait for the answer to a query.
	neighborUnresolved neighborState = iota
	// neighborSilent is an address whose query was not answered. Its packets go to the default MAC.
	neighborSilent
	// neighborLearned is an address from which the guest has sent a frame.
	neighborLearned
)

type neighbor struct {
	address netip.Addr
	mac     MAC
	state   neighborState
	owner   ownership
	// wasDestination and wasSource say whether a frame had this address since the last BuildRefreshQueries.
	wasDestination, wasSource bool
}

// NeighborTable maps each address of a port to the MAC that uses it. The MACs differ if, for example, a VM gives one
// of its addresses to a container on a macvlan interface. It is safe for concurrent use.
type NeighborTable struct {
	mutex sync.Mutex
	port  *core.Port
	// neighbors has one element for each address of port.
	neighbors []neighbor
	// firstMAC is the source of the guest's first frame, or zero.
	firstMAC MAC
	// Queued frames from replacedMAC count as frames from replacementMAC, until the second BuildRefreshQueries.
	replacedMAC, replacementMAC MAC
	remainingRefreshCount       int
}

func (t *NeighborTable) setPort(port *core.Port) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var neighbors []neighbor
	for _, address := range cmp.Or(port, unboundPort).Addresses {
		neighbors = append(neighbors, *cmp.Or(t.findNeighbor(address), &neighbor{address: address}))
	}
	t.port = port
	t.neighbors = neighbors
}

func (t *NeighborTable) findNeighbor(address netip.Addr) *neighbor {
	for index := range t.neighbors {
		if t.neighbors[index].address == address {
			return &t.neighbors[index]
		}
	}
	return nil
}

// learnMAC records that the guest has sent a frame from address and mac. basis is basisARPReply or basisEstablished,
// depending on the frame. It may add a probe to batch.
func (t *NeighborTable) learnMAC(address netip.Addr, mac MAC, basis ownershipBasis, batch *Batch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	mac = t.translateMAC(mac)
	t.firstMAC = cmp.Or(t.firstMAC, mac)
	if sender := t.findNeighbor(address); sender != nil && t.acceptSender(sender, mac, basis, batch) {
		sender.mac = mac
		sender.state = neighborLearned
		sender.wasSource = true
	}
}

// translateMAC returns the current MAC of the interface that sent a frame from mac.
func (t *NeighborTable) translateMAC(mac MAC) MAC {
	if t.remainingRefreshCount > 0 && mac == t.replacedMAC {
		return t.replacementMAC
	}
	return mac
}

// ReplaceMAC records that the guest's interface with oldMAC now has newMAC.
func (t *NeighborTable) ReplaceMAC(oldMAC, newMAC MAC) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.replacedMAC = oldMAC
	t.replacementMAC = newMAC
	t.remainingRefreshCount = 2
	if t.firstMAC == oldMAC {
		t.firstMAC = newMAC
	}
	for index := range t.neighbors {
		if t.neighbors[index].mac == oldMAC {
			t.neighbors[index].mac = newMAC
		}
		if t.neighbors[index].owner.mac == oldMAC {
			t.neighbors[index].owner.mac = newMAC
		}
	}
}

// invalidateOtherMACs makes the table resolve again the addresses that the DHCP client at mac may be taking over.
func (t *NeighborTable) invalidateOtherMACs(mac MAC) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.firstMAC = mac
	for index := range t.neighbors {
		if t.neighbors[index].mac != mac {
			t.neighbors[index].state = neighborUnresolved
		}
	}
}

// ResolveMAC returns the destination MAC of a packet for destination. If isResolved is false, the caller should send
// BuildQueries and wait for the answer; mac is then the one to use if none arrives.
func (t *NeighborTable) ResolveMAC(destination netip.Addr) (mac MAC, isResolved bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	receiver := t.findNeighbor(destination)
	if receiver == nil {
		receiver = t.findNextHop(destination)
	}
	if receiver == nil {
		return t.firstMAC, false
	}
	receiver.wasDestination = true
	if receiver.state == neighborLearned {
		return receiver.mac, true
	}
	return t.getDefaultMAC(), receiver.state == neighborSilent
}

// findNextHop returns the neighbor that receives routed packets: the port's first address, if possible of the family
// of destination. It returns nil for an inactive link.
func (t *NeighborTable) findNextHop(destination netip.Addr) *neighbor {
	if len(t.neighbors) == 0 {
		return nil
	}
	index := slices.IndexFunc(t.neighbors, func(entry neighbor) bool { return entry.address.Is4() == destination.Is4() })
	return &t.neighbors[max(index, 0)]
}

func (t *NeighborTable) getDefaultMAC() MAC {
	for _, entry := range t.neighbors {
		if entry.state == neighborLearned {
			return entry.mac
		}
	}
	return cmp.Or(t.firstMAC, t.port.MAC)
}

// ExpireQueries stops the wait for the answers to BuildQueries.
func (t *NeighborTable) ExpireQueries() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range t.neighbors {
		if t.neighbors[index].state == neighborUnresolved && t.neighbors[index].wasDestination {
			t.neighbors[index].state = neighborSilent
		}
	}
}

// BuildQueries returns an ARP request or a neighbor solicitation for each destination whose MAC is unknown.
func (t *NeighborTable) BuildQueries() (frames []Frame) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range t.neighbors {
		if entry.wasDestination && entry.state == neighborUnresolved {
			frames = append(frames, t.buildQuery(entry.address, MAC{}))
		}
	}
	return frames
}

// BuildProbes returns a query for each address, to which even an idle guest answers if it is running.
func (t *NeighborTable) BuildProbes() (frames []Frame) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range t.neighbors {
		frames = append(frames, t.buildQuery(entry.address, MAC{}))
	}
	return frames
}

// BuildRefreshQueries returns a query for each address that has received packets and sent none since the previous
// call. The answer corrects the entry of an address that has moved to another MAC unannounced.
func (t *NeighborTable) BuildRefreshQueries() (frames []Frame) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.remainingRefreshCount = max(0, t.remainingRefreshCount-1)
	for index := range t.neighbors {
		entry := &t.neighbors[index]
		if entry.wasDestination && !entry.wasSource {
			frames = append(frames, t.buildQuery(entry.address, MAC{}))
		}
		entry.wasDestination = false
		entry.wasSource = false
	}
	return frames
}

// buildQuery asks the station at mac, or every station if mac is zero, whether it has address, which is one of the port's.
func (t *NeighborTable) buildQuery(address netip.Addr, mac MAC) Frame {
	if address.Is4() {
		return buildARP(arpRequest, t.port.Routers[slices.Index(t.port.Addresses, address)], cmp.Or(mac, broadcastMAC), address)
	}
	destination := address
	if mac == (MAC{}) {
		destination = netip.IPv6LinkLocalAllNodes()
	}
	return buildIPFrame(mac, buildNeighborSolicitation(destination, address))
}

// GetDestination returns the destination address of a valid IP packet.
func GetDestination(ipPacket []byte) netip.Addr {
	if getEtherType(ipPacket) == etherTypeIPv4 {
		return netip.AddrFrom4([4]byte(ipPacket[16:]))
	}
	return netip.AddrFrom16([16]byte(ipPacket[24:]))
}
