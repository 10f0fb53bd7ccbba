// Package device manages the network devices of real guests, and exchanges frames with them.
//
// A guest is behind a TAP device, whose descriptor its hypervisor holds, or behind a veth pair into its network
// namespace. The agent uses a packet socket on the host's side, so its restart changes nothing that a guest can see.
// The device's alias records the attachment, which therefore lasts exactly as long as the device.
// journal/decisions/guest-attachment.md has the alternatives.
package device

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"regexp"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/agent/core"
)

const (
	formatVersion  = 1
	maxAliasLength = 255
)

// Classes of the errors of Create and Configure.
var (
	ErrInvalid  = errors.New("invalid")
	ErrInUse    = errors.New("in use")
	ErrUnusable = errors.New("unusable")
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,14}$`)

// Target is a guest's side of an attachment: a TAP device, or an interface in the namespace at a path.
type Target struct {
	TAP       string `json:"tap,omitempty"`
	Namespace string `json:"netns,omitempty"`
	Interface string `json:"if,omitempty"`
	// IsConfigured is true if the agent sets the addresses and routes of Interface.
	IsConfigured bool `json:"ip,omitempty"`
}

// Record is the content of a device's alias.
type Record struct {
	FormatVersion int `json:"fathom"`
	// Owner identifies the agent among those that share a namespace.
	Owner uint64 `json:"owner"`
	// SocketHash identifies the path of the agent's local API, which a new enrollment keeps. It is 0 if unknown.
	SocketHash uint32 `json:"api,omitempty"`
	PortID     uint64 `json:"port"`
	Target
	// MACHash and AddressesHash identify what the agent last gave the guest's interface, which the guest may have changed
	// since. They are 0 in the record of an earlier release.
	MACHash       uint32 `json:"mac,omitempty"`
	AddressesHash uint32 `json:"addr,omitempty"`
	// CarrierUpCount is the kernel's counter when the addresses were last set, or 0 if that is unknown.
	CarrierUpCount uint32 `json:"up,omitempty"`
	Layout
	// IsAdopted marks a TAP device that existed before the attachment, and outlives it.
	IsAdopted bool `json:"adopted,omitempty"`
}

// Device is the host's side of an attachment.
type Device struct {
	Record
	link      netlink.Link
	isolation isolation
	// defaultRoutes has, for each of families, all default routes of the guest's interface at the time of Layout.
	defaultRoutes [2][]defaultRoute
	// After a search for the guest's namespace has failed, the next is at searchedAt plus searchInterval.
	searchedAt     time.Time
	searchInterval time.Duration
}

// Create sets up the device that attaches target to portID. port is nil if it is not bound to the host.
func Create(owner, portID uint64, target Target, port *core.Port) (*Device, error) {
	d := &Device{Record: Record{FormatVersion: formatVersion, Owner: owner, PortID: portID, Target: target}}
	var err error
	switch excess := len(d.encodeAlias()) - maxAliasLength; {
	case target.TAP != "":
		err = d.createTAP()
	case excess > 0:
		err = fmt.Errorf("netns %.300q with interface %.20q is %w: %d bytes too long",
			target.Namespace, target.Interface, ErrInvalid, excess)
	default:
		d.MACHash, d.AddressesHash = unappliedHash, unappliedHash
		err = d.createVeth(port)
	}
	if err != nil {
		return nil, err
	}
	if err = disableAddressGeneration(d.link); err == nil {
		_, err = d.Isolate()
	}
	if err == nil {
		err = netlink.LinkSetUp(d.link)
	}
	if err == nil {
		err = netlink.LinkSetAlias(d.link, d.encodeAlias())
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("set up device %q: %w", d.Name(), err), d.Remove())
	}
	return d, nil
}

// HasTarget reports whether target names the guest's side of the device.
func (d *Device) HasTarget(target Target) bool {
	return target.TAP == d.TAP && target.Namespace == d.Namespace && target.Interface == d.Interface
}

// Reuse checks that a repeated request for an attachment names the same target. It records a new IsConfigured,
// with which the next Configure sets the addresses again.
func (d *Device) Reuse(target Target) error {
	if !d.HasTarget(target) {
		return fmt.Errorf("port_id %d is %w: it is attached to device %q", d.PortID, ErrInUse, d.Name())
	}
	if !target.IsConfigured {
		return nil
	}
	d.IsConfigured = true
	d.AddressesHash = unappliedHash
	d.UnroutedFamilies = 0
	return netlink.LinkSetAlias(d.link, d.encodeAlias())
}

// encodeAlias omits the optional fields for which a long namespace path leaves no room.
func (d *Device) encodeAlias() string {
	record := d.Record
	alias, _ := json.Marshal(record) // A Record always encodes.
	for _, omitFields := range []func(){
		func() { record.IPv6Order = "" },
		func() {
			if record.Routers[1].IsValid() {
				record.DefaultRouteRanks[1], record.Routers[1] = 0, netip.Addr{}
			}
		},
		func() {
			record.Layout = Layout{GuestFamilies: record.GuestFamilies, UnroutedFamilies: record.UnroutedFamilies}
		},
		func() { record.MACHash, record.AddressesHash, record.CarrierUpCount, record.Layout = 0, 0, 0, Layout{} },
		func() { record.SocketHash = 0 },
	} {
		if len(alias) > maxAliasLength {
			omitFields()
			alias, _ = json.Marshal(record)
		}
	}
	return string(alias)
}

// parseAlias returns a Record whose FormatVersion is 0 if link is not attached.
func parseAlias(link netlink.Link) (record Record) {
	_ = json.Unmarshal([]byte(link.Attrs().Alias), &record) // Other programs set aliases too.
	return record
}

// List returns the devices that Create has set up for owner.
func List(owner uint64) (devices []*Device, err error) {
	links, err := listLinks()
	if err != nil {
		return nil, err
	}
	for _, link := range links {
		switch record := parseAlias(link); {
		case record.FormatVersion == 0 || record.Owner != owner:
		case record.FormatVersion != formatVersion:
			return nil, fmt.Errorf("alias of device %q has format version %d: expected %d",
				link.Attrs().Name, record.FormatVersion, formatVersion)
		default:
			devices = append(devices, &Device{Record: record, link: link})
		}
	}
	return devices, nil
}

func listLinks() ([]netlink.Link, error) {
	links, err := netlink.LinkList()
	for errors.Is(err, netlink.ErrDumpInterrupted) {
		links, err = netlink.LinkList()
	}
	if err != nil {
		return nil, fmt.Errorf("list network devices: %w", err)
	}
	return links, nil
}

// repeatInterruptedDump repeats dump a bounded number of times, because a guest can change its tables without end.
func repeatInterruptedDump[Entry any](dump func() ([]Entry, error)) (entries []Entry, err error) {
	const maxAttemptCount = 10
	for range maxAttemptCount {
		if entries, err = dump(); !errors.Is(err, netlink.ErrDumpInterrupted) {
			break
		}
	}
	return entries, err
}

// Name returns the device's name in the host's namespace.
func (d *Device) Name() string { return d.link.Attrs().Name }

// Remove ends the attachment. An adopted TAP device is left down and empty; any other device is deleted.
func (d *Device) Remove() (err error) {
	if !d.IsAdopted {
		err = netlink.LinkDel(d.link)
	} else if err = netlink.LinkSetDown(d.link); err == nil {
		err = errors.Join(discardQueuedFrames(d.link), netlink.LinkSetAlias(d.link, ""), d.releaseIsolation())
	}
	if err == nil || errors.Is(err, unix.ENODEV) {
		err = removeDropChain(d.link)
	}
	if err != nil {
		return fmt.Errorf("remove device %q: %w", d.Name(), err)
	}
	return nil
}

func checkName(field, name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("%s %.100q is %w: expected 1 to 15 letters, digits, dots, hyphens or underscores",
			field, name, ErrInvalid)
	}
	return nil
}
