package device

import (
	"fmt"
	"io"
	"net"

	"github.com/vishvananda/netlink"
)

// getOwnerAddress returns an abstract socket address, which belongs to one network namespace as the devices do.
func getOwnerAddress(owner uint64) string { return fmt.Sprintf("@fathom-device-owner-%d", owner) }

// RegisterOwner keeps FindOrphan from returning the devices of owner until the result is closed.
func RegisterOwner(owner uint64) (io.Closer, error) {
	return net.ListenPacket("unixgram", getOwnerAddress(owner))
}

func isOwnerRegistered(owner uint64) bool {
	connection, err := net.Dial("unixgram", getOwnerAddress(owner))
	if err == nil {
		connection.Close()
	}
	return err == nil
}

// FindOrphan returns a device of portID whose agent is neither owner nor running, or nil. A host that is enrolled
// again leaves such devices, because it gets a new identity.
func FindOrphan(owner, portID uint64) (*Device, error) {
	links, err := listLinks()
	for _, link := range links {
		record := parseAlias(link)
		if record.FormatVersion == formatVersion && record.PortID == portID && record.Owner != owner &&
			!isOwnerRegistered(record.Owner) {
			return &Device{record, link}, nil
		}
	}
	return nil, err
}

// SetOwner gives the device to owner, without a change that its guest can see.
func (d *Device) SetOwner(owner uint64) error {
	d.Owner = owner
	return netlink.LinkSetAlias(d.link, d.encodeAlias())
}
