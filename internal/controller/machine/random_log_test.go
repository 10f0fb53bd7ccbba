package machine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
)

// randomLog draws the writes of a tenant shard's log, with the fields of feature version 4. The digests in
// testdata/replay.txt depend on every draw, so operations of later versions need a generator of their own.
type randomLog struct {
	*rand.Rand
	// nameCount bounds the names of each kind. With few names most operations conflict, and with many the tables grow.
	nameCount  int
	writeCount int
	// routesByName has the last result for each route, of any tenant.
	routesByName map[string]*fathomv1.Route
}

var (
	randomTenantNames = []string{"acme", "beta", "gamma"}
	randomHostIDs     = map[string]uint64{"host-1": 1 << 8, "host-2": 2 << 8, "host-3": 3 << 8}
)

func (l *randomLog) drawValue(values ...string) string { return values[l.IntN(len(values))] }

func (l *randomLog) drawName() string {
	if l.IntN(50) == 0 {
		return l.drawValue("", "a b", " n0 ", "drop", "DROP", "subnet-1", "subnet-2", "allow-internal")
	}
	return fmt.Sprint("n", l.IntN(l.nameCount))
}

func (l *randomLog) drawPrefix() string {
	if index := l.IntN(l.nameCount); l.IntN(2) == 0 {
		return l.drawValue(fmt.Sprintf("172.%d.%d.0/24", 16+index/256, index%256), fmt.Sprintf("2001:db8:%x::/48", index))
	}
	return l.drawValue("10.0.0.0/29", "10.0.0.0/24", "10.0.0.0/20", "10.0.0.0/19", "10.0.32.0/30", "10.0.0.0/8", "0.0.0.0/0",
		"10.0.0.4/32", "172.16.0.0/12", "fd00::/64", "fd00::/48", "::/0", "10.0.0.5/24", " FD01::/64", "")
}

func (l *randomLog) drawOperation() string {
	name, host := l.drawName(), l.drawValue("host-1", "host-2", "host-3", "host-4")
	tags := l.drawValue(``, `"x"`, `"y"`, `"x", "z"`, `"p", "q", "r", "s", "x"`)
	addresses := l.drawValue(``, ``, ``, `"10.0.0.2"`, `"10.0.0.7", "fd00::2"`, `"10.0.0.4", "10.0.32.2", "fd00::3", "fd00::4"`)
	route := fmt.Sprintf(`{name: %q prefix: %q next_hop: %q}`, name, l.drawPrefix(),
		l.drawValue(l.drawName(), l.drawName(), "drop", " Drop", ""))
	dns := l.drawValue(``, ``, `dns_servers: "10.0.0.53"`, `search_domain: "corp.example"`, `dns_servers: "fd00::53"`)
	quota := l.drawValue("max_subnets", "max_ports", "max_rules", "max_routes", "max_writes_per_second") + ": " +
		l.drawValue("3", "700", "800", "900", "1000", "1000", "2000000")
	return l.drawValue(
		fmt.Sprintf(`create_port {name: %q host: %q tags: [%s] addresses: [%s]}`, name, host, tags, addresses),
		fmt.Sprintf(`create_port {name: %q tags: [%s] subnets: [%s]}`, name, tags, l.drawValue(``, ``, `"n0"`)),
		fmt.Sprintf(`update_port {name: %q tags: [%s] addresses: [%s] %s}`, name, tags, addresses,
			l.drawValue(``, ``, ``, `update_fields: "addresses"`, `update_fields: "host"`, `max_bits_per_second: 9000`)),
		fmt.Sprintf(`move_port {name: %q host: %q}`, name, host),
		fmt.Sprintf(`delete_%s {name: %q}`, l.drawValue("port", "rule", "subnet"), name),
		fmt.Sprintf(`%s_subnet {name: %q prefix: %q %s}`, l.drawValue("create", "update"), name, l.drawPrefix(), dns),
		fmt.Sprintf(`update_subnet {name: %q %s}`, l.drawValue("subnet-1", name),
			l.drawValue(`new_name: "subnet-1"`, `new_name: "n1"`, fmt.Sprintf(`prefix: %q`, l.drawPrefix()), dns)),
		`create_route `+route, `create_route `+route, `update_route `+route, fmt.Sprintf(`delete_route {name: %q}`, name),
		fmt.Sprintf(`create_rule {name: %q direction: "egress" action: "deny" target_tags: [%s] remote_prefixes: %q}`,
			name, tags, l.drawPrefix()),
		fmt.Sprintf(`update_rule {rule {name: %q remote_tags: [%s]} update_fields: "remote_tags"}`, name, tags),
		l.drawValue(`update_tenant {quota {`+quota+`}}`, `update_tenant {quota {`+quota+`}}`, `update_tenant {}`, ``),
	)
}

// addExpectedIDs sets expected_id and expected_next_hop_id of a few operations, often to the right value.
func (l *randomLog) addExpectedIDs(state *catalog.Shard, tenant string, operation *fathomv1.Operation) {
	port, _ := state.GetPort(tenant, operation.GetCreateRoute().GetNextHop()+operation.GetUpdateRoute().GetNextHop()+
		operation.GetMovePort().GetName())
	route := l.routesByName[operation.GetUpdateRoute().GetName()+operation.GetDeleteRoute().GetName()]
	switch l.IntN(40) {
	case 0:
		operation.ExpectedId = 1 + port.GetId()
	case 1:
		operation.ExpectedNextHopId = 1 + route.GetId()
	case 2, 3:
		operation.ExpectedId = port.GetId()
	case 4, 5, 6:
		operation.ExpectedId, operation.ExpectedNextHopId = route.GetId(), port.GetId()
	}
}

func (l *randomLog) drawWrite(t require.TestingT, state *catalog.Shard) *commandv1.Write {
	tenant := l.drawValue(randomTenantNames...)
	operations := make([]string, 1+l.IntN(2)*l.IntN(2)*l.IntN(4))
	for index := range operations {
		operations[index] = l.drawOperation()
	}
	if _, err := state.FindTenant(tenant); err != nil && l.IntN(2) == 0 || l.IntN(200) == 0 {
		creation := l.drawValue(`subnets: ["10.0.0.0/29", "fd00::/64"]`, `subnets: "10.0.0.0/20" quota {max_routes: 500}`)
		operations = slices.Insert(operations, 0, `create_tenant {`+creation+`}`)
	} else if l.IntN(40*l.nameCount) == 0 {
		operations = []string{`delete_tenant {` + l.drawValue(``, `force: true`) + `}`}
	}
	l.writeCount++
	request := &fathomv1.WriteRequest{}
	require.NoError(t, prototext.Unmarshal([]byte(`operations {`+strings.Join(operations, `} operations {`)+`}`), request))
	request.Tenant, request.RequestId = tenant, fmt.Sprint(l.writeCount)
	for _, operation := range request.Operations {
		l.addExpectedIDs(state, request.Tenant, operation)
	}
	encoded, err := request.MarshalVT()
	require.NoError(t, err)
	write := &commandv1.Write{Header: NewHeader(request.Tenant, request.RequestId, encoded, 1), Request: encoded}
	write.HostIds = randomHostIDs
	if l.IntN(20) == 0 {
		write.TokenHostId = randomHostIDs["host-1"]
	}
	return write
}
