package manifest

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/test/knownissues"
)

type object = map[string]any

// newRandomFile returns a file with every kind, which may be invalid.
func newRandomFile(random *rand.Rand) string {
	choose := func(values ...string) string { return values[random.IntN(len(values))] }
	chooseSome := func(values ...string) []string {
		random.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
		return values[:random.IntN(len(values)+1)]
	}
	sections := map[string][]object{"subnets": {}, "ports": {}, "public_addresses": {}, "nats": {}, "load_balancers": {}, "routes": {}}
	add := func(section string, element object) { sections[section] = append(sections[section], element) }
	networks := chooseSome("10.0.0", "10.1.0", "10.2.0")
	if len(networks) == 0 {
		networks = []string{"10.0.0"}
	}
	for index, nameIndex := range random.Perm(3)[:len(networks)] {
		add("subnets", object{"name": fmt.Sprint("subnet-", nameIndex), "prefix": networks[index] + choose(".0/24", ".0/24", ".0/16")})
	}
	chooseAddress := func() string { return fmt.Sprint(choose(networks...), ".", 2+random.IntN(6)) }
	freeNames := chooseSome("a", "b", "c", "d", "e")
	for _, name := range freeNames {
		add("public_addresses", object{"name": name})
	}
	takeAddresses := func(count int) (names []string) {
		count = min(count, len(freeNames))
		names, freeNames = freeNames[:count], freeNames[count:]
		return names
	}
	natNames := []string{""}
	for _, name := range chooseSome("nat-1", "nat-2") {
		if addresses := takeAddresses(1 + random.IntN(2)); len(addresses) > 0 {
			add("nats", object{"name": name, "public_addresses": addresses, "block_size": []int{64, 64, 128}[random.IntN(3)]})
			natNames = append(natNames, name)
		}
	}
	nextHops := []object{{"next_hop": "drop"}}
	for _, name := range chooseSome("port-1", "port-2", "port-3") {
		port := object{"name": name, "addresses": chooseAddress(), "public_addresses": append([]string{}, takeAddresses(random.IntN(2))...)}
		if nat := choose(natNames...); nat != "" {
			port["nat"] = nat
		}
		add("ports", port)
		nextHops = append(nextHops, object{"next_hop": name})
	}
	publicNames := takeAddresses(2)
	for _, name := range chooseSome("front-1", "front-2", "front-3") {
		element := object{"name": name, "backend_tag": "web", "address": chooseAddress(), "protocol": choose("tcp", "udp"), "ports": choose("80", "443", "80-90")}
		switch kind := random.IntN(3); {
		case kind == 0:
			element = object{"name": name, "backend_tag": "web", "address": chooseAddress(), "passthrough": true}
			nextHops = append(nextHops, object{"next_hop_load_balancer": name})
		case kind == 1 && len(publicNames) > 0:
			delete(element, "address")
			element["public_address"] = choose(publicNames...)
		}
		add("load_balancers", element)
	}
	for index, name := range chooseSome("route-1", "route-2") {
		route := object{"name": name, "prefix": fmt.Sprintf("192.0.%d.0/24", index)}
		for key, value := range nextHops[random.IntN(len(nextHops))] {
			route[key] = value
		}
		add("routes", route)
	}
	file := object{"tenant": "acme"}
	for name, elements := range sections {
		file[name] = elements
	}
	content, _ := json.Marshal(file)
	return string(content)
}

// randomTenant is a shard whose pool never runs out.
type randomTenant struct {
	shard            *catalog.Shard
	reservationCount uint64
}

func (r *randomTenant) export(t *testing.T) *Manifest {
	tenant, err := r.shard.GetTenant("acme")
	if err != nil {
		return nil
	}
	subnets, _, _ := r.shard.ListSubnets("acme", catalog.Page{})
	ports, _, _ := r.shard.ListPorts("acme", catalog.Page{})
	routes, _, _ := catalog.ListResources[fathomv1.Route](r.shard, "acme", catalog.Page{})
	addresses, _, _ := catalog.ListResources[fathomv1.PublicAddress](r.shard, "acme", catalog.Page{})
	nats, _, _ := catalog.ListResources[fathomv1.Nat](r.shard, "acme", catalog.Page{})
	balancers, _, err := catalog.ListResources[fathomv1.LoadBalancer](r.shard, "acme", catalog.Page{})
	require.NoError(t, err)
	return FromResources(tenant, slices.Concat(
		toMessages(subnets), toMessages(ports), toMessages(routes), toMessages(addresses), toMessages(nats), toMessages(balancers)))
}

func (r *randomTenant) applyFile(t *testing.T, text string) error {
	plan, err := ComputePlan(r.export(t), mustParse(t, text))
	if err != nil || len(plan.Operations) == 0 {
		return err
	}
	request := catalog.Request{Tenant: "acme", Operations: plan.Operations}
	for _, operation := range plan.Operations {
		if operation.GetCreatePublicAddress() != nil {
			r.reservationCount++
			address := &commandv1.ReservedAddress{ReservationId: r.reservationCount, Prefix: []byte{203, 0, 113, byte(r.reservationCount), 32}, Pool: "default"}
			request.ReservedAddresses = append(request.ReservedAddresses, address)
		}
	}
	_, err = r.shard.Write(request)
	return err
}

func TestApplyReachesAnyValidStateOrChangesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	newValidState := func() (*randomTenant, string) {
		for {
			tenant, text := &randomTenant{shard: catalog.NewShard(1)}, newRandomFile(random)
			if tenant.applyFile(t, text) == nil {
				return tenant, text
			}
		}
	}
	for range 2000 {
		tenant, before := newValidState()
		_, after := newValidState()
		if err := tenant.applyFile(t, after); err != nil {
			// These are the edits that the manual says need two applies.
			expected := "while ports have blocks|the nat is in use"
			if strings.Contains(before, "/16") {
				expected += "|can only grow"
			}
			if strings.Contains(before, "next_hop_load_balancer") {
				expected += "|ports or load balancers"
			}
			require.Regexp(t, expected, err.Error(), "from %s\nto %s", before, after)
			after = before
		}
		plan, err := ComputePlan(tenant.export(t), mustParse(t, after))
		require.NoError(t, err)
		require.Empty(t, plan.Differences, "from %s\nto %s", before, after)
	}
}

func TestKnownIssueSubnetOfARoutedBalancerCannotBeRenumbered(t *testing.T) {
	const format = `{tenant: acme, subnets: [{name: main, prefix: %[1]s.0/24}],
  load_balancers: [{name: hop, address: %[1]s.9, backend_tag: web, passthrough: true}],
  routes: [{name: exit, prefix: 0.0.0.0/0, next_hop_load_balancer: hop}]}`
	tenant := &randomTenant{shard: catalog.NewShard(1)}
	require.NoError(t, tenant.applyFile(t, fmt.Sprintf(format, "10.0.0")))
	err := tenant.applyFile(t, fmt.Sprintf(format, "10.1.0"))
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
