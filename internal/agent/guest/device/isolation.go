package device

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

func buildIngressQdisc(link netlink.Link) netlink.Qdisc {
	return &netlink.Ingress{
		QdiscAttrs: netlink.QdiscAttrs{
			LinkIndex: link.Attrs().Index,
			Parent:    netlink.HANDLE_INGRESS,
			Handle:    netlink.MakeHandle(0xffff, 0),
		},
	}
}

// isolateFromHost keeps the guest's frames from the host's own network stack, also while no agent runs. Packet
// sockets receive a frame before the ingress filter drops it. link must be down.
func isolateFromHost(link netlink.Link) error {
	// Without a link-local address the host sends nothing on the device.
	err := netlink.LinkSetIP6AddrGenMode(link, nl.IN6_ADDR_GEN_MODE_NONE)
	if err != nil && !errors.Is(err, unix.EAFNOSUPPORT) {
		return fmt.Errorf("disable IPv6 address generation: %w", err)
	}
	if err := removeIsolation(link); err != nil {
		return err
	}
	qdisc := buildIngressQdisc(link)
	if err := netlink.QdiscAdd(qdisc); err != nil {
		return fmt.Errorf("add ingress qdisc (CONFIG_NET_SCH_INGRESS): %w", err)
	}
	if err := addDropFilter(qdisc.Attrs()); err != nil {
		return fmt.Errorf("add ingress filter (CONFIG_NET_CLS_BPF): %w", err)
	}
	return nil
}

func removeIsolation(link netlink.Link) error {
	// The kernel reports an absent qdisc with either error, depending on whether the device ever had one.
	err := netlink.QdiscDel(buildIngressQdisc(link))
	if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("delete ingress qdisc: %w", err)
	}
	return nil
}

// addDropFilter adds a classic BPF program that drops every frame. Unlike an eBPF program, which is the only kind
// that package netlink can add, it needs no capability besides CAP_NET_ADMIN.
func addDropFilter(qdisc *netlink.QdiscAttrs) error {
	program, err := binary.Append(nil, binary.NativeEndian, unix.SockFilter{
		Code: unix.BPF_RET | unix.BPF_K, K: uint32(netlink.TC_ACT_SHOT),
	})
	if err != nil {
		return err
	}
	const priority = 1
	request := nl.NewNetlinkRequest(unix.RTM_NEWTFILTER, unix.NLM_F_CREATE|unix.NLM_F_EXCL|unix.NLM_F_ACK)
	request.AddData(&nl.TcMsg{
		Ifindex: int32(qdisc.LinkIndex),
		Parent:  qdisc.Handle,
		Info:    netlink.MakeHandle(priority, nl.Swap16(unix.ETH_P_ALL)),
	})
	request.AddData(nl.NewRtAttr(nl.TCA_KIND, nl.ZeroTerminated("bpf")))
	options := nl.NewRtAttr(nl.TCA_OPTIONS, nil)
	options.AddRtAttr(nl.TCA_BPF_OPS_LEN, nl.Uint16Attr(1))
	options.AddRtAttr(nl.TCA_BPF_OPS, program)
	options.AddRtAttr(nl.TCA_BPF_FLAGS, nl.Uint32Attr(nl.TCA_BPF_FLAG_ACT_DIRECT))
	request.AddData(options)
	_, err = request.Execute(unix.NETLINK_ROUTE, 0)
	return err
}
