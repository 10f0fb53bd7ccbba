package device

import (
	"errors"
	"os"
	"strconv"
	"strings"
	"sync"

	"github.com/vishvananda/netlink"
)

// Orphans finds the devices that an agent with another identity has left. A host that is enrolled again has such devices.
type Orphans struct {
	owner      uint64
	socketHash uint32
	// abandoned holds, by port ID, the link indexes of the devices without a SocketHash that no agent served at this one's start.
	abandoned sync.Map
}

// ListOrphans is for the start of the agent with owner and socketHash. The result is usable after an error too.
func ListOrphans(owner uint64, socketHash uint32) (*Orphans, error) {
	orphans := &Orphans{owner: owner, socketHash: socketHash}
	links, listErr := listLinks()
	isServed, err := listServedLinks()
	for _, link := range links {
		record := parseAlias(link)
		if err == nil && record.FormatVersion != 0 && record.Owner != owner && record.SocketHash == 0 && !isServed[link.Attrs().Index] {
			orphans.abandoned.Store(record.PortID, link.Attrs().Index)
		}
	}
	return orphans, errors.Join(listErr, err)
}

// FindDevice returns an orphan of portID, or nil. An agent with the same socketHash has stopped, because only one can
// hold the socket. A device without that hash must have had no agent at this one's start, and have none now.
func (o *Orphans) FindDevice(portID uint64) (*Device, error) {
	links, err := listLinks()
	abandonedIndex, _ := o.abandoned.Load(portID)
	var unmarked *Device
	for _, link := range links {
		switch record := parseAlias(link); {
		case record.FormatVersion != formatVersion || record.PortID != portID || record.Owner == o.owner:
		case record.SocketHash == o.socketHash:
			return &Device{Record: record, link: link}, nil
		case record.SocketHash == 0 && abandonedIndex == link.Attrs().Index:
			unmarked = &Device{Record: record, link: link}
		}
	}
	if unmarked == nil {
		return nil, err
	}
	if isServed, err := listServedLinks(); err != nil || isServed[unmarked.link.Attrs().Index] {
		return nil, err
	}
	return unmarked, nil
}

// ExcludePort is for a port with a device of this agent. A repeated detach must not take another agent's for an orphan.
func (o *Orphans) ExcludePort(portID uint64) { o.abandoned.Delete(portID) }

// listServedLinks returns the indexes of the links to which a packet socket is bound.
func listServedLinks() (map[int]bool, error) {
	const interfaceColumn = 4
	table, err := os.ReadFile("/proc/thread-self/net/packet")
	isServed := map[int]bool{}
	for line := range strings.Lines(string(table)) {
		if fields := strings.Fields(line); len(fields) > interfaceColumn {
			index, _ := strconv.Atoi(fields[interfaceColumn]) // The heading gives 0, which is no link.
			isServed[index] = true
		}
	}
	return isServed, err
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
