package device

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netns"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/geneve"
)

// testNamespace is a guest's namespace, and the agent that configures it.
type testNamespace struct {
	t          *testing.T
	handle     netns.NsHandle
	interfaces []*testInterface
	lastNumber int
}

type testInterface struct {
	device *Device
	port   *core.Port
}

func newTestNamespace(t *testing.T) *testNamespace {
	enterNewNamespace(t)
	handle, err := netns.Get()
	require.NoError(t, err)
	t.Cleanup(func() { handle.Close() })
	enterNewNamespace(t)
	n := &testNamespace{t: t, handle: handle, lastNumber: 10}
	n.runCommand("ip link set lo up; ip link add docker0 type bridge; ip link add uplink up type veth peer name wire; ip link set wire up")
	return n
}

func (n *testNamespace) runCommand(format string, arguments ...any) string {
	command := fmt.Sprintf(format, arguments...)
	n.t.Log(command)
	var output []byte
	err := runInNamespace(n.handle, func() (err error) {
		output, err = exec.Command("sh", "-ec", command).CombinedOutput()
		return err
	})
	require.NoError(n.t, err, "%s", output)
	return string(output)
}

func (n *testNamespace) allocateNumber() int {
	n.lastNumber++
	return n.lastNumber
}

func buildPort(prefixes ...string) *core.Port {
	port := &core.Port{MAC: [6]byte{2, 0, 0, 0, 0, 1}, MTU: geneve.TenantMTU}
	for _, text := range prefixes {
		prefix := netip.MustParsePrefix(text)
		port.Addresses = append(port.Addresses, prefix.Addr())
		port.Subnets = append(port.Subnets, prefix.Masked())
		port.Routers = append(port.Routers, prefix.Masked().Addr().Next())
	}
	return port
}

func (n *testNamespace) createInterface(port *core.Port) *testInterface {
	number := n.allocateNumber()
	target := Target{Namespace: fmt.Sprint("/proc/self/fd/", int(n.handle)), Interface: fmt.Sprint("eth", number), IsConfigured: true}
	created, err := Create(1, uint64(number), target, port)
	require.NoError(n.t, err)
	n.interfaces = append(n.interfaces, &testInterface{created, port})
	return n.interfaces[len(n.interfaces)-1]
}

// getPaths returns the interface and source address for each reachable one of some destinations.
func (n *testNamespace) getPaths() map[string]string {
	paths := map[string]string{}
	require.NoError(n.t, runInNamespace(n.handle, func() error {
		for _, destination := range []string{"10.0.0.2", "10.1.0.2", "198.51.100.1", "fd00::2", "fd01::2", "2001:db8::1"} {
			if routes, err := netlink.RouteGet(net.ParseIP(destination)); err == nil {
				paths[destination] = fmt.Sprint(routes[0].LinkIndex, " ", routes[0].Src)
			}
		}
		return nil
	}))
	return paths
}

// namespaceModel is what a testNamespace must have after each of its random steps.
type namespaceModel struct {
	*testNamespace
	random *rand.Rand
	// paths changes only with a step of the guest or a new address of a port.
	paths map[string]string
	// guestSettings holds the text of each address and route that the guest has added, with the interface whose
	// detachment ends it. A link that is down also ends those in volatileSettings.
	guestSettings, volatileSettings map[string]*testInterface
}

func (m *namespaceModel) pickInterface() *testInterface {
	return m.interfaces[m.random.IntN(len(m.interfaces))]
}

// runAgent configures the interfaces in random order. That may fail while one is down.
func (m *namespaceModel) runAgent(mayFail bool) {
	for _, index := range m.random.Perm(len(m.interfaces)) {
		i := m.interfaces[index]
		err := i.device.Configure(i.port, i.port, nil)
		m.t.Log("configure", i.device.Interface, i.port.Addresses, i.port.Subnets, i.device.Layout, err)
		require.True(m.t, mayFail || err == nil, err)
	}
	m.recordLayouts()
}

// recordLayouts does what the notifications of WatchDefaultRoutes cause.
func (m *namespaceModel) recordLayouts() {
	for _, i := range m.interfaces {
		i.device.RecordLayout()
	}
}

func (m *namespaceModel) restartAgent() {
	devices, err := List(1)
	require.NoError(m.t, err)
	for index, i := range m.interfaces {
		i.device = devices[index]
	}
}

func (m *namespaceModel) attachPort() {
	if len(m.interfaces) < 3 {
		subnet, number := m.random.IntN(2), m.allocateNumber()
		bitCount := 0
		if len(m.interfaces) > 0 {
			bitCount = 24 - m.interfaces[0].port.Subnets[0].Bits()
		}
		if !slices.ContainsFunc(m.interfaces, func(i *testInterface) bool { return int(i.port.Addresses[0].As4()[1]) == subnet }) {
			delete(m.paths, fmt.Sprintf("10.%d.0.2", subnet))
			delete(m.paths, fmt.Sprintf("fd0%d::2", subnet))
		}
		m.createInterface(buildPort(fmt.Sprintf("10.%d.0.%d/%d", subnet, number, 24-bitCount), fmt.Sprintf("fd0%d::%d/%d", subnet, number, 64-bitCount)))
	}
}

func (m *namespaceModel) detachPort() {
	if detached := m.pickInterface(); len(m.interfaces) > 1 {
		require.NoError(m.t, detached.device.Remove())
		m.interfaces = slices.DeleteFunc(m.interfaces, func(i *testInterface) bool { return i == detached })
		deleteSettings(m.guestSettings, detached)
		deleteSettings(m.volatileSettings, detached)
		m.paths = nil
	}
}

func deleteSettings(settings map[string]*testInterface, owner *testInterface) {
	maps.DeleteFunc(settings, func(_ string, i *testInterface) bool { return i == owner })
}

func (m *namespaceModel) growSubnets() {
	for _, i := range m.interfaces {
		if i.port.Subnets[0].Bits() > 16 {
			for index, subnet := range i.port.Subnets {
				i.port.Subnets[index] = netip.PrefixFrom(subnet.Addr(), subnet.Bits()-1)
			}
		}
	}
}

func (m *namespaceModel) addPortAddress() {
	port := m.pickInterface().port
	index := 1 + m.random.IntN(len(port.Addresses))
	port.Addresses = slices.Insert(port.Addresses, index, netip.MustParseAddr(fmt.Sprintf("%s%d", port.Subnets[1].Addr(), m.allocateNumber())))
	port.Subnets, port.Routers = append(port.Subnets, port.Subnets[1]), append(port.Routers, port.Routers[1])
	m.paths = nil
}

func (m *namespaceModel) addGuestSettings() {
	i, number := m.pickInterface(), m.allocateNumber()
	m.runCommand(`ip address add 192.168.%[1]d.5/24 brd + dev %[2]s; ip address add fd77::%[1]d/64 dev %[2]s nodad preferred_lft 0
		ip route add 172.16.%[1]d.0/24 dev %[2]s`, number, i.device.Interface)
	m.guestSettings[fmt.Sprintf("192.168.%d.5/24", number)] = i
	m.volatileSettings[fmt.Sprintf("fd77::%d/64", number)] = i
	m.volatileSettings[fmt.Sprintf("172.16.%d.0/24", number)] = i
}

func (m *namespaceModel) changeDefaultRoutes() {
	if m.random.IntN(2) == 0 {
		m.runCommand("ip -4 route flush exact 0/0; ip -6 route flush exact ::/0")
	}
	i, metric := m.pickInterface(), 1+m.random.IntN(3)*1000
	switch m.random.IntN(3) {
	case 0:
		m.runCommand("ip route replace default dev uplink src 192.0.2.1 metric %[1]d; ip -6 route replace default dev uplink metric %[1]d", metric)
	case 1:
		m.runCommand("ip route replace default via %s dev %[2]s metric %[3]d; ip route replace default via fe80::1 dev %[2]s metric %[3]d",
			i.port.Routers[0], i.device.Interface, metric)
	}
	m.paths = nil
}

func (m *namespaceModel) flapLinks() {
	if strings.Contains(m.runCommand("ip route; ip -6 route"), fmt.Sprint(standbyMetric)) {
		m.paths = nil // Any interface may stand in for a default route that none has.
	}
	var flapped []*testInterface
	for range 1 + m.random.IntN(3) {
		i := m.pickInterface()
		flapped = append(flapped, i, i)
		deleteSettings(m.volatileSettings, i)
	}
	isDown := map[*testInterface]bool{}
	for _, index := range m.random.Perm(len(flapped)) {
		i := flapped[index]
		isDown[i] = !isDown[i]
		m.runCommand("ip link set %s %s", i.device.Interface, map[bool]string{false: "up", true: "down"}[isDown[i]])
		switch m.random.IntN(8) {
		case 0:
			m.restartAgent()
		case 1:
			m.growSubnets()
		case 2, 3, 4, 5:
			m.runAgent(true)
		}
	}
	m.runAgent(false)
	require.Subset(m.t, slices.Collect(maps.Keys(m.getPaths())), []string{"198.51.100.1", "2001:db8::1"}, "a default route is absent")
}

func (m *namespaceModel) checkNamespace() {
	state := m.runCommand("ip -brief address; ip route; ip -6 route")
	paths := m.getPaths()
	for destination, expected := range m.paths {
		require.Equal(m.t, expected, paths[destination], "path to %s in\n%s", destination, state)
	}
	m.paths = paths
	expected := slices.Concat(slices.Collect(maps.Keys(m.guestSettings)), slices.Collect(maps.Keys(m.volatileSettings)))
	for _, i := range m.interfaces {
		for _, address := range i.port.Addresses {
			expected = append(expected, address.String()+"/")
		}
	}
	for _, text := range expected {
		require.Contains(m.t, state, text)
	}
}

func TestRandomStepsKeepTheGuestsPathsAndSettings(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := &namespaceModel{
				testNamespace: newTestNamespace(t), random: rand.New(rand.NewPCG(seed, 0)),
				guestSettings: map[string]*testInterface{}, volatileSettings: map[string]*testInterface{},
			}
			m.runCommand("ip address add 192.0.2.1/24 dev uplink; ip address add 2001:db8:1::1/64 dev uplink nodad")
			steps := []func(){
				m.attachPort, m.detachPort, m.restartAgent, m.growSubnets, m.addPortAddress, m.addGuestSettings,
				m.changeDefaultRoutes, m.flapLinks, m.flapLinks, m.attachPort,
			}
			step := m.attachPort
			for range 25 {
				step()
				m.runAgent(false)
				m.checkNamespace()
				step = steps[m.random.IntN(len(steps))]
			}
		})
	}
}
