package firewall

import (
	"cmp"
	"fmt"
	"net/netip"
	"os/exec"
	"runtime"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/network/packet"
)

// linuxFirewall is a network namespace that routes between one TUN device for each port of a network, and filters
// with nftables and conntrack. The kernel forwards a packet within the write that sends it.
type linuxFirewall struct {
	network *network
	// descriptors is in the order of network.ports.
	descriptors []int
}

// startLinuxFirewall moves the calling goroutine into a new namespace, which ends with the goroutine.
func startLinuxFirewall(n *network) *linuxFirewall {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		n.t.Skipf("the comparison with nftables needs CAP_SYS_ADMIN to create a namespace: %v", err)
	}
	f := &linuxFirewall{network: n}
	// Fathom checks no TCP windows, and the packets of a forwarding port may have any source address.
	f.runScript(`cd /proc/sys/net
		echo 1 | tee ipv4/ip_forward ipv6/conf/all/forwarding netfilter/nf_conntrack_tcp_be_liberal
		echo 0 | tee ipv4/conf/all/rp_filter ipv4/conf/default/rp_filter`)
	for _, p := range n.ports {
		descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		require.NoError(n.t, err)
		n.t.Cleanup(func() { unix.Close(descriptor) })
		request, err := unix.NewIfreq(fmt.Sprint("port", p.tag))
		require.NoError(n.t, err)
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		require.NoError(n.t, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request))
		f.descriptors = append(f.descriptors, descriptor)
		// A queue would defer a packet while another CPU sends one of the kernel's multicast reports.
		f.runScript(fmt.Sprintf("tc qdisc replace dev %s root noqueue", request.Name()))
		for _, prefix := range f.listPrefixes(p) {
			f.runScript(fmt.Sprintf("ip link set %[1]s up; ip route add %[2]s dev %[1]s", request.Name(), prefix))
		}
	}
	return f
}

func (f *linuxFirewall) runScript(script string) {
	output, err := exec.CommandContext(f.network.t.Context(), "sh", "-ec", script).CombinedOutput()
	require.NoError(f.network.t, err, "%s\n%s", script, output)
}

// listPrefixes returns the prefixes that resolve to p.
func (f *linuxFirewall) listPrefixes(p *port) []string {
	prefixes := []string{netip.PrefixFrom(p.Address, p.Address.BitLen()).String()}
	if p == f.network.firstRouter {
		prefixes = append(prefixes, f.network.outside.String())
	}
	return prefixes
}

// matchKeys names the fields that a rule matches: those of the packet, or those of its connection's first packet.
type matchKeys struct {
	chain, source, destination, protocol, port string
}

// setRules replaces all rules. The usual "ct state established,related accept" would never end a connection, so a
// packet that its own direction denies is judged by applying the rules to its connection's original direction.
func (f *linuxFirewall) setRules(rules ...rule) {
	ip := map[bool]string{true: "ip", false: "ip6"}[f.network.subnet.Addr().Is4()]
	own := matchKeys{"own", ip + " saddr", ip + " daddr", "meta l4proto", "th dport"}
	original := matchKeys{
		"opening", "ct original " + ip + " saddr", "ct original " + ip + " daddr", "ct protocol",
		"ct original proto-dst",
	}
	f.runScript(fmt.Sprintf(`nft -f - <<END
		flush ruleset
		table %s filter {
			%s
			chain tracked { ct state established,related goto opening_egress; drop; }
			%s
			chain forward { type filter hook forward priority 0; goto own_egress; }
		}`+"\nEND", ip, f.formatChains(rules, original, "drop"), f.formatChains(rules, own, "goto tracked")))
}

func (f *linuxFirewall) formatChains(rules []rule, keys matchKeys, denial string) string {
	getRank := func(r rule) uint32 { return 2*r.priority + map[bool]uint32{false: 1}[r.isDeny] }
	rules = slices.SortedFunc(slices.Values(rules), func(a, b rule) int { return cmp.Compare(getRank(a), getRank(b)) })
	var egress, ingress strings.Builder
	for _, r := range rules {
		if r.isEgress {
			verdict := map[bool]string{true: denial, false: "goto " + keys.chain + "_ingress"}[r.isDeny]
			fmt.Fprintln(&egress, f.formatMatch(r, keys, keys.source, keys.destination), verdict)
		} else {
			verdict := map[bool]string{true: denial, false: "accept"}[r.isDeny]
			fmt.Fprintln(&ingress, f.formatMatch(r, keys, keys.destination, keys.source), verdict)
		}
	}
	return fmt.Sprintf("chain %[1]s_ingress {\n%[2]s %[3]s\n}\nchain %[1]s_egress {\n%[4]s goto %[1]s_ingress\n}",
		keys.chain, &ingress, denial, &egress)
}

func (f *linuxFirewall) formatMatch(r rule, keys matchKeys, targetKey, remoteKey string) (match string) {
	if r.target != nil {
		match += fmt.Sprintf("%s { %s } ", targetKey, strings.Join(f.listPrefixes(r.target), ", "))
	}
	if r.remote.IsValid() {
		match += fmt.Sprintf("%s %s ", remoteKey, r.remote)
	}
	if r.protocol != 0 {
		match += fmt.Sprintf("%s %d ", keys.protocol, r.protocol)
	}
	if r.port != 0 {
		match += fmt.Sprintf("%s %d ", keys.port, r.port)
	}
	return match
}

// findReceiver sends the packets of one datagram, and returns the port that receives it, or nil.
func (f *linuxFirewall) findReceiver(sent transmission) (receiver *port) {
	n := f.network
	for _, data := range sent.packets {
		_, err := unix.Write(f.descriptors[slices.Index(n.ports, sent.sender)], data)
		require.NoError(n.t, err)
	}
	var expected, actual packet.Info
	require.NoError(n.t, expected.Parse(sent.packets[0]))
	buffer := make([]byte, 2000)
	for index, descriptor := range f.descriptors {
		for {
			length, err := unix.Read(descriptor, buffer)
			if err != nil {
				require.ErrorIs(n.t, err, unix.EAGAIN)
				break
			}
			// The kernel also sends multicast reports of its own.
			if actual.Parse(buffer[:length]) == nil && actual.Source == expected.Source {
				receiver = n.ports[index]
			}
		}
	}
	return receiver
}
