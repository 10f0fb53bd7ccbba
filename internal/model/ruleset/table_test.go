package ruleset

import (
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
)

// drawAddress returns an address that differs from its family's zero address in one random bit.
func drawAddress(random *rand.Rand) netip.Addr {
	octets := make([]byte, 4+12*random.IntN(2))
	octets[random.IntN(len(octets))] = 1 << random.IntN(8)
	address, _ := netip.AddrFromSlice(octets)
	return address
}

func drawRule(t *testing.T, random *rand.Rand, id uint64) (rule Rule) {
	message := &statev1.Rule{Id: id, Priority: random.Uint32N(1 << 16), Egress: id%3 == 0, Deny: id%2 == 0}
	for range random.IntN(3) {
		first := random.IntN(1 << 16)
		last := min(first+random.IntN(1<<random.IntN(17)), math.MaxUint16)
		message.Protocol = ProtocolTCP
		message.PortRanges = append(message.PortRanges, PackPortRange(uint16(first), uint16(last)))
	}
	for range random.IntN(4) {
		address := drawAddress(random)
		encoded, err := netip.PrefixFrom(address, random.IntN(address.BitLen()+1)).Masked().MarshalBinary()
		require.NoError(t, err)
		message.RemotePrefixes = append(message.RemotePrefixes, encoded)
	}
	require.NoError(t, rule.Decode(message))
	return rule
}

func collectRules(table *Table) map[uint64]*statev1.Rule {
	messages := map[uint64]*statev1.Rule{}
	for rule := range table.All() {
		messages[rule.ID()] = rule.Encode()
	}
	return messages
}

func requireLookupsMatchEachRule(t *testing.T, table *Table, query *Query) {
	var expectedIDs, actualIDs []uint64
	for rule := range table.All() {
		if rule.Matches(query) {
			expectedIDs = append(expectedIDs, rule.ID())
		}
	}
	var matches Matches
	var last Rule
	table.FindAll(query, &matches)
	for last = range matches.InOverrideOrder() {
		actualIDs = append(actualIDs, last.ID())
	}
	slices.Sort(expectedIDs)
	slices.Sort(actualIDs)
	require.Equal(t, expectedIDs, actualIDs)
	id, _ := table.FindDeciding(query)
	deciding, _ := table.Get(id)
	require.Equal(t, last.record.getRank(), deciding.record.getRank())
}

func TestIndexAndCapturesSurviveChanges(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var table Table
	expected := map[uint64]*statev1.Rule{}
	for range 60 {
		capture := table.Capture()
		expectedAtCapture := maps.Clone(expected)
		table.Unshare()
		for range 50 {
			id := 1 + random.Uint64N(900)
			_, wasFound := table.Remove(id)
			delete(expected, id)
			if !wasFound {
				rule := drawRule(t, random, id)
				require.NoError(t, table.Insert(rule))
				expected[id] = rule.Encode()
			}
			table.UpdateIndex(max(0, random.IntN(1000)-850))
			requireLookupsMatchEachRule(t, &table, &Query{
				Egress: id%2 == 0, RemoteAddress: MakeAddress(drawAddress(random)),
				AnyService: id%5 == 0, Protocol: ProtocolTCP, Port: uint16(random.Uint32()),
			})
		}
		require.Equal(t, expected, collectRules(&table))
		require.Equal(t, expectedAtCapture, collectRules(&capture))
	}
}

func TestRemovedRulesLeaveNoKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var keys keyTable
	var rules []Rule
	for column := range 500 {
		rules = append(rules, drawRule(t, random, uint64(column+1)))
		keys.update(&rules[column], keyUpdate{column: column, delta: 1})
	}
	for _, column := range random.Perm(len(rules)) {
		keys.update(&rules[column], keyUpdate{column: column, delta: -1})
	}
	require.Empty(t, keys.sets.byKey)
	require.Empty(t, keys.childSpaces)
	require.Len(t, keys.sets.freeIndexes, len(keys.sets.bitmaps))
}

// The documented memory per rule depends on this size.
func TestRecordSize(t *testing.T) { require.EqualValues(t, 24, unsafe.Sizeof(record{})) }
