package device

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/safchain/ethtool"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
)

// listDisabledOffloads returns the offloads that are on by default in a veth device, and that the virtio_net_hdr of
// a packet socket describes incompletely or not at all in kernelRelease. The guest's kernel then performs them.
func listDisabledOffloads(kernelRelease string) map[string]bool {
	features := map[string]bool{
		"tx-checksum-sctp": false, "tx-sctp-segmentation": false,
		"tx-gre-segmentation": false, "tx-gre-csum-segmentation": false,
		"tx-ipxip4-segmentation": false, "tx-ipxip6-segmentation": false,
		"tx-udp_tnl-segmentation": false, "tx-udp_tnl-csum-segmentation": false,
	}
	var major, minor int
	_, _ = fmt.Sscanf(kernelRelease, "%d.%d", &major, &minor) // An unknown release counts as an old one.
	if slices.Compare([]int{major, minor}, []int{6, 2}) < 0 {
		features["tx-udp-segmentation"] = false
	}
	return features
}

// createVeth creates a veth pair whose guest end is up and whose host end is down. port may be nil.
func (d *Device) createVeth(port *core.Port) error {
	if err := checkName("interface", d.Interface); err != nil {
		return err
	}
	namespace, err := openNamespace(d.Namespace)
	if err != nil {
		return err
	}
	defer namespace.Close()
	veth := netlink.NewVeth(netlink.NewLinkAttrs())
	veth.Name = fmt.Sprintf("fth%012x", xxhash.Sum64String(fmt.Sprint(d.Owner, d.PortID))>>16)
	// The host end accepts any length, so that a guest that raises its MTU gets ICMP errors.
	veth.MTU = math.MaxUint16
	veth.PeerName = d.Interface
	veth.PeerNamespace = netlink.NsFd(namespace)
	veth.PeerMTU = geneve.TenantMTU
	if port != nil {
		veth.PeerMTU = uint32(port.MTU)
		veth.PeerHardwareAddr = port.MAC[:]
	}
	if unfinished, err := netlink.LinkByName(veth.Name); err == nil && parseAlias(unfinished).FormatVersion == 0 {
		_ = netlink.LinkDel(unfinished) // An agent crashed in Create. LinkAdd reports a failure.
	}
	if err := netlink.LinkAdd(veth); errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("interface %q is %w in netns %q", d.Interface, ErrInUse, d.Namespace)
	} else if err != nil {
		return fmt.Errorf("create veth pair for netns %q: %w", d.Namespace, err)
	}
	d.link = veth
	if err := d.runOnGuestInterface(enableGuestInterface); err != nil {
		return errors.Join(err, d.Remove())
	}
	return nil
}

func enableGuestInterface(link netlink.Link) error {
	tool, err := ethtool.NewEthtool()
	if err != nil {
		return err
	}
	defer tool.Close()
	var system unix.Utsname
	if err := unix.Uname(&system); err != nil {
		return err
	}
	features := listDisabledOffloads(unix.ByteSliceToString(system.Release[:]))
	return errors.Join(tool.Change(link.Attrs().Name, features), netlink.LinkSetUp(link))
}

// openNamespace opens a network namespace other than the agent's own.
func openNamespace(path string) (netns.NsHandle, error) {
	// Opening any other kind of file could block or have side effects.
	var filesystem unix.Statfs_t
	if err := unix.Statfs(path, &filesystem); err != nil {
		return netns.None(), fmt.Errorf("netns %q is %w: %w", path, ErrInvalid, err)
	} else if filesystem.Type != unix.NSFS_MAGIC {
		return netns.None(), fmt.Errorf("netns %q is %w: not a namespace", path, ErrInvalid)
	}
	own, err := netns.Get()
	if err != nil {
		return netns.None(), err
	}
	defer own.Close()
	namespace, err := netns.GetFromPath(path)
	if err != nil {
		return netns.None(), fmt.Errorf("open netns %q: %w", path, err)
	}
	kind, _ := unix.IoctlRetInt(int(namespace), unix.NS_GET_NSTYPE) // After an error kind is no namespace type.
	if kind != unix.CLONE_NEWNET || namespace.Equal(own) {
		namespace.Close()
		return netns.None(), fmt.Errorf("netns %q is %w: expected a network namespace other than the agent's",
			path, ErrInvalid)
	}
	return namespace, nil
}
