package device

import "github.com/vishvananda/netlink"

// FindOrphan returns a device of portID that an agent with socketHash and another identity than owner has left, or nil.
// A host that is enrolled again has such devices. That agent has stopped, because only one can hold the socket.
func FindOrphan(owner uint64, socketHash uint32, portID uint64) (*Device, error) {
	links, err := listLinks()
	for _, link := range links {
		record := parseAlias(link)
		if record.FormatVersion == formatVersion && record.PortID == portID && record.Owner != owner &&
			record.SocketHash == socketHash {
			return &Device{record, link}, nil
		}
	}
	return nil, err
}

// SetOwner records the agent of the device, without a change that its guest can see.
func (d *Device) SetOwner(owner uint64, socketHash uint32) error {
	if d.Owner == owner && d.SocketHash == socketHash {
		return nil
	}
	d.Owner = owner
	d.SocketHash = socketHash
	return netlink.LinkSetAlias(d.link, d.encodeAlias())
}
