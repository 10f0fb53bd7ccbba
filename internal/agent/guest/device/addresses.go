package device

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

const (
	// agentProtocol marks the addresses and on-link routes that the agent has added to a guest's interface.
	agentProtocol = 0xfa
	// addressProtocolAttribute is IFA_PROTO. Kernels before 5.18 ignore it.
	addressProtocolAttribute = 11
	// promoteSecondariesSetting is IPV4_DEVCONF_PROMOTE_SECONDARIES.
	promoteSecondariesSetting = 20

	minLocalRoutePollInterval = 100 * time.Microsecond
	maxLocalRoutePollInterval = 10 * time.Second
)

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}

func makeHostPrefix(prefix netip.Prefix) netip.Prefix {
	return netip.PrefixFrom(prefix.Addr(), prefix.Addr().BitLen())
}

func buildMark() *nl.RtAttr { return nl.NewRtAttr(addressProtocolAttribute, []byte{agentProtocol}) }

func newAddressRequest() *nl.NetlinkRequest {
	return nl.NewNetlinkRequest(unix.RTM_NEWADDR, unix.NLM_F_CREATE|unix.NLM_F_REPLACE|unix.NLM_F_ACK)
}

// addAddress adds prefix to link with agentProtocol, which package netlink cannot set.
func addAddress(link netlink.Link, prefix netip.Prefix) error {
	address := convertPrefix(prefix)
	message := nl.NewIfAddrmsg(nl.GetIPFamily(address.IP))
	message.Index = uint32(link.Attrs().Index)
	message.Prefixlen = uint8(prefix.Bits())
	request := newAddressRequest()
	request.AddData(message)
	request.AddData(nl.NewRtAttr(unix.IFA_LOCAL, address.IP))
	request.AddData(buildMark())
	if prefix.Addr().Is6() {
		message.Flags = unix.IFA_F_NODAD
	} else if !prefix.IsSingleIP() {
		broadcast := slices.Clone(address.IP)
		for index := range broadcast {
			broadcast[index] |= ^address.Mask[index]
		}
		request.AddData(nl.NewRtAttr(unix.IFA_BROADCAST, broadcast))
	}
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	switch {
	case errors.Is(err, unix.EACCES):
		return fmt.Errorf("IPv6 is %w: the namespace sets net.ipv6.conf.all.disable_ipv6 or "+
			"net.ipv6.conf.default.disable_ipv6 to 1; set both to 0, or remove the port's IPv6 addresses", ErrUnusable)
	case errors.Is(err, unix.EOPNOTSUPP):
		return fmt.Errorf("IPv6 is %w: the kernel lacks it or was started with ipv6.disable=1", ErrUnusable)
	case err != nil || prefix.Addr().Is4() || link.Attrs().Flags&(net.FlagUp|net.FlagLoopback) == 0:
		return err
	}
	return waitForLocalRoute(link, prefix.Addr())
}

// waitForLocalRoute returns when the namespace accepts packets for an IPv6 address of link. The kernel adds its route in the
// background, even without duplicate address detection. A route lookup would depend on the guest's routing rules.
func waitForLocalRoute(link netlink.Link, address netip.Addr) error {
	filter := &netlink.Route{
		LinkIndex: link.Attrs().Index, Table: unix.RT_TABLE_UNSPEC, Type: unix.RTN_LOCAL, Dst: netlink.NewIPNet(address.AsSlice()),
	}
	const filterMask = netlink.RT_FILTER_OIF | netlink.RT_FILTER_TABLE | netlink.RT_FILTER_TYPE | netlink.RT_FILTER_DST
	for interval := minLocalRoutePollInterval; interval < maxLocalRoutePollInterval; interval *= 2 {
		routes, err := listRoutes(netlink.FAMILY_V6, filter, filterMask)
		if err != nil || len(routes) > 0 {
			return err
		}
		addresses, err := listAddresses(link)
		if err != nil {
			return err
		}
		if !slices.ContainsFunc(addresses, func(current interfaceAddress) bool { return current.prefix.Addr() == address }) {
			return errors.New("the address was deleted before the kernel added its local route")
		}
		time.Sleep(interval)
	}
	return fmt.Errorf("the kernel added no local route within %s", maxLocalRoutePollInterval)
}

// changePrefixLengths replaces each IPv6 address of link that is a key of newPrefixes. The kernel needs its deletion
// for that, so the loopback interface holds it meanwhile. Where the guest would notice that, an on-link route
// stands for the new length.
func changePrefixLengths(link netlink.Link, newPrefixes map[netip.Prefix]netip.Prefix) error {
	var subnets []netip.Prefix
	for _, prefix := range newPrefixes {
		subnets = append(subnets, prefix.Masked())
	}
	const loopbackIndex = 1
	loopback, err := netlink.LinkByIndex(loopbackIndex)
	if err == nil {
		err = errors.Join(deleteHeldAddresses(loopback), replaceOnLinkRoutes(link, subnets))
	}
	if err != nil || len(subnets) == 0 || hasSeveralIPv6Addresses() {
		return err
	}
	for oldPrefix, newPrefix := range newPrefixes {
		held := makeHostPrefix(oldPrefix)
		if err := addAddress(loopback, held); errors.Is(err, ErrUnusable) {
			return nil // The loopback interface has no IPv6, so the on-link route stays.
		} else if err != nil {
			return err
		}
		err = errors.Join(err, deleteAddress(link, oldPrefix), addAddress(link, newPrefix), deleteAddress(loopback, held))
	}
	return errors.Join(err, replaceOnLinkRoutes(link, nil))
}

// deleteHeldAddresses deletes what an agent that was killed in changePrefixLengths has left on loopback.
func deleteHeldAddresses(loopback netlink.Link) error {
	addresses, err := listAddresses(loopback)
	for _, address := range addresses {
		if address.isMarked {
			err = errors.Join(err, deleteAddress(loopback, address.prefix))
		}
	}
	return err
}

// hasSeveralIPv6Addresses reports whether the namespace may select its source address by interface and order.
func hasSeveralIPv6Addresses() bool {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_V6)
	addresses = slices.DeleteFunc(addresses, func(address netlink.Addr) bool { return !address.IP.IsGlobalUnicast() })
	return err != nil || len(addresses) > 1
}

// deleteAddress succeeds if prefix is already absent.
func deleteAddress(link netlink.Link, prefix netip.Prefix) error {
	if err := netlink.AddrDel(link, &netlink.Addr{IPNet: convertPrefix(prefix)}); !errors.Is(err, unix.EADDRNOTAVAIL) {
		return err
	}
	return nil
}

// interfaceAddress is an address as the kernel lists it.
type interfaceAddress struct {
	prefix       netip.Prefix
	flags        uint32
	hasBroadcast bool
	// isMarked is true if it has agentProtocol, and isInherited if it has inheritedProtocol.
	isMarked, isInherited bool
	message               []byte
}

// isPrimary reports whether it is the IPv4 source address of its subnet.
func (a *interfaceAddress) isPrimary() bool {
	return a.prefix.Addr().Is4() && a.flags&unix.IFA_F_SECONDARY == 0
}

// matches reports whether the kernel takes prefix for the same address. For IPv6 it ignores the length.
func (a *interfaceAddress) matches(prefix netip.Prefix) bool {
	return a.prefix == prefix || a.prefix.Addr() == prefix.Addr() && prefix.Addr().Is6()
}

// addAgain adds or replaces the address with all its attributes, such as lifetimes that the guest set, and with added.
func (a *interfaceAddress) addAgain(added ...*nl.RtAttr) error {
	request := newAddressRequest()
	request.AddRawData(a.message)
	for _, attribute := range added {
		request.AddRawData(attribute.Serialize())
	}
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// findAddress returns the element of addresses that matches prefix, or nil.
func findAddress(addresses []interfaceAddress, prefix netip.Prefix) *interfaceAddress {
	for index := range addresses {
		if addresses[index].matches(prefix) {
			return &addresses[index]
		}
	}
	return nil
}

// listAddresses returns the addresses of link in the kernel's order, in which primary IPv4 addresses are first.
func listAddresses(link netlink.Link) (addresses []interfaceAddress, err error) {
	messages, err := repeatInterruptedDump(func() ([][]byte, error) {
		request := nl.NewNetlinkRequest(unix.RTM_GETADDR, unix.NLM_F_DUMP)
		request.AddData(nl.NewIfAddrmsg(netlink.FAMILY_ALL))
		return request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWADDR)
	})
	if err != nil {
		return nil, fmt.Errorf("list addresses: %w", err)
	}
	for _, encoded := range messages {
		message := nl.DeserializeIfAddrmsg(encoded)
		if int(message.Index) != link.Attrs().Index {
			continue
		}
		attributes, err := nl.ParseRouteAttrAsMap(encoded[message.Len():])
		if err != nil {
			return nil, err
		}
		address, _ := netip.AddrFromSlice(attributes[unix.IFA_ADDRESS].Value)
		addresses = append(addresses, interfaceAddress{
			prefix:       netip.PrefixFrom(address, int(message.Prefixlen)),
			flags:        binary.NativeEndian.Uint32(attributes[unix.IFA_FLAGS].Value),
			hasBroadcast: attributes[unix.IFA_BROADCAST].Value != nil,
			isMarked:     slices.Equal(attributes[addressProtocolAttribute].Value, []byte{agentProtocol}),
			isInherited:  slices.Equal(attributes[addressProtocolAttribute].Value, []byte{inheritedProtocol}),
			message:      encoded,
		})
	}
	return addresses, nil
}

// enableAddressPromotion keeps the kernel from deleting, with an IPv4 address of link, the later ones of its subnet.
func enableAddressPromotion(link netlink.Link) error {
	message := nl.NewIfInfomsg(unix.AF_UNSPEC)
	message.Index = int32(link.Attrs().Index)
	settings := nl.NewRtAttr(unix.IFLA_AF_SPEC|unix.NLA_F_NESTED, nil)
	settings.AddRtAttr(unix.AF_INET|unix.NLA_F_NESTED, nil).AddRtAttr(unix.IFLA_INET_CONF|unix.NLA_F_NESTED, nil).
		AddRtAttr(promoteSecondariesSetting, nl.Uint32Attr(1))
	request := nl.NewNetlinkRequest(unix.RTM_SETLINK, unix.NLM_F_ACK)
	request.AddData(message)
	request.AddData(settings)
	_, err := request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}
