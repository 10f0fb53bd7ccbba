package device

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// dropFilterPriority is the first priority. A filter that ran earlier could accept or redirect a frame.
const dropFilterPriority = 1

// dropInstructions is a classic BPF program that drops every frame. Unlike an eBPF program, which is the only kind that
// package netlink can add, it needs no capability besides CAP_NET_ADMIN.
var dropInstructions, _ = binary.Append(nil, binary.NativeEndian, // A struct of integers always encodes.
	unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: uint32(netlink.TC_ACT_SHOT)})

// ensureDropFilter makes the drop filter the device's first ingress filter. It keeps the qdisc and the filters of other
// tools, except for those with the drop filter's priority.
func ensureDropFilter(linkIndex int) (wasMissing bool, err error) {
	if position, err := findDropFilter(linkIndex); err != nil || position == 0 {
		return false, err
	}
	if installDropFilter(linkIndex) == nil {
		return true, nil
	}
	// A qdisc that shares its filters with other devices accepts none for this device alone.
	if err := deleteIngressQdisc(linkIndex); err != nil {
		return true, err
	}
	return true, installDropFilter(linkIndex)
}

// removeDropFilter deletes the drop filter, and with it the qdisc unless that has filters of other tools.
func removeDropFilter(linkIndex int) (wasPresent bool, err error) {
	if position, err := findDropFilter(linkIndex); err != nil || position < 0 {
		return false, err
	}
	if err := deleteDropFilterPriority(linkIndex); err != nil {
		return true, fmt.Errorf("delete ingress filter: %w", err)
	}
	for _, parent := range []uint32{netlink.HANDLE_MIN_INGRESS, netlink.HANDLE_MIN_EGRESS} {
		request := nl.NewNetlinkRequest(unix.RTM_GETTFILTER, unix.NLM_F_DUMP)
		request.AddData(&nl.TcMsg{Ifindex: int32(linkIndex), Parent: parent})
		if filters, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWTFILTER); err != nil || len(filters) > 0 {
			return true, err
		}
	}
	return true, deleteIngressQdisc(linkIndex)
}

// deleteDropFilterPriority deletes every ingress filter with the drop filter's priority.
func deleteDropFilterPriority(linkIndex int) error {
	_, err := buildFilterRequest(unix.RTM_DELTFILTER, unix.NLM_F_ACK, linkIndex, dropFilterPriority, 0).Execute(unix.NETLINK_ROUTE, 0)
	return err
}

// buildIngressQdisc returns a clsact qdisc, which other tools can share. An ingress qdisc has the same parent and handle.
func buildIngressQdisc(linkIndex int) netlink.Qdisc {
	return &netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{
		LinkIndex: linkIndex, Parent: netlink.HANDLE_CLSACT, Handle: netlink.MakeHandle(0xffff, 0),
	}}
}

func deleteIngressQdisc(linkIndex int) error {
	// The kernel reports an absent qdisc with either error, depending on whether the device ever had one.
	err := netlink.QdiscDel(buildIngressQdisc(linkIndex))
	if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("delete ingress qdisc: %w", err)
	}
	return nil
}

// buildFilterRequest addresses the ingress filters of a device that have priority and protocol. A value of 0 matches all.
func buildFilterRequest(command, flags, linkIndex int, priority, protocol uint16) *nl.NetlinkRequest {
	request := nl.NewNetlinkRequest(command, flags)
	request.AddData(&nl.TcMsg{
		Ifindex: int32(linkIndex), Parent: netlink.HANDLE_MIN_INGRESS, Info: netlink.MakeHandle(priority, nl.Swap16(protocol)),
	})
	return request
}

func installDropFilter(linkIndex int) error {
	if err := netlink.QdiscAdd(buildIngressQdisc(linkIndex)); err != nil && !errors.Is(err, unix.EEXIST) {
		return fmt.Errorf("add clsact qdisc (CONFIG_NET_SCH_INGRESS): %w", err)
	}
	// All filters of one priority must have the same kind and protocol. If some remain, the addition reports that.
	_ = deleteDropFilterPriority(linkIndex)
	request := buildFilterRequest(unix.RTM_NEWTFILTER, unix.NLM_F_CREATE|unix.NLM_F_EXCL|unix.NLM_F_ACK,
		linkIndex, dropFilterPriority, unix.ETH_P_ALL)
	request.AddData(nl.NewRtAttr(nl.TCA_KIND, nl.ZeroTerminated("bpf")))
	options := nl.NewRtAttr(nl.TCA_OPTIONS, nil)
	options.AddRtAttr(nl.TCA_BPF_OPS_LEN, nl.Uint16Attr(1))
	options.AddRtAttr(nl.TCA_BPF_OPS, dropInstructions)
	options.AddRtAttr(nl.TCA_BPF_FLAGS, nl.Uint32Attr(nl.TCA_BPF_FLAG_ACT_DIRECT))
	request.AddData(options)
	if _, err := request.Execute(unix.NETLINK_ROUTE, 0); err != nil {
		return fmt.Errorf("add ingress filter (CONFIG_NET_CLS_BPF): %w", err)
	}
	return nil
}

// findDropFilter returns the index of the drop filter among the device's ingress filters in their order, or -1.
func findDropFilter(linkIndex int) (int, error) {
	request := buildFilterRequest(unix.RTM_GETTFILTER, unix.NLM_F_DUMP, linkIndex, 0, 0)
	request.AddData(nl.NewRtAttr(nl.TCA_CHAIN, nl.Uint32Attr(0))) // Classification starts in chain 0.
	messages, err := request.Execute(unix.NETLINK_ROUTE, unix.RTM_NEWTFILTER)
	if err != nil {
		return 0, fmt.Errorf("list ingress filters: %w", err)
	}
	// A message without a handle only introduces the filters of a priority.
	filters := slices.DeleteFunc(messages, func(message []byte) bool { return nl.DeserializeTcMsg(message).Handle == 0 })
	return slices.IndexFunc(filters, isDropFilter), nil
}

func isDropFilter(message []byte) bool {
	// Attributes that do not parse are absent from the maps, so they match nothing.
	attributes, _ := nl.ParseRouteAttrAsMap(message[nl.SizeofTcMsg:])
	options, _ := nl.ParseRouteAttrAsMap(attributes[nl.TCA_OPTIONS].Value)
	return nl.DeserializeTcMsg(message).Info == netlink.MakeHandle(dropFilterPriority, nl.Swap16(unix.ETH_P_ALL)) &&
		bytes.Equal(attributes[nl.TCA_KIND].Value, nl.ZeroTerminated("bpf")) &&
		bytes.Equal(options[nl.TCA_BPF_OPS].Value, dropInstructions) &&
		bytes.Equal(options[nl.TCA_BPF_FLAGS].Value, nl.Uint32Attr(nl.TCA_BPF_FLAG_ACT_DIRECT))
}
