package simulation

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// balancerMutations are caught by TestBalancerHistories.
var balancerMutations = []mutation{
	{"client_sets_no_pin", "agent/core/send.go", "header.SetPin(traffic.PinnedPortID, max(traffic.PeerVersion, traffic.BackendVersion))", skip, "connection"},
	{"pin_omits_version", "gateway/core/balancing.go", "tenant.Version() < pinVersion", makeFalse, "connection"},
	{"rival_answer_moves_pin", "agent/conntrack/conntrack.go", "tracked.mayBeRivalAnswer(info, header)", makeFalse, "connection"},
	{"pin_outlives_backend", "model/policy/balancer.go", "pinned.CanServe(p.Balancer)", makeTrue, "enforcement|connection|delivery"},
	{"backend_never_refuses", "agent/core/backends.go", "isPinned || isTracked", "MUTATED || ORIGINAL", "connection"},
	{"rival_takes_acknowledgement", "agent/conntrack/balancing.go", "areSequencesClose(guestsNumber, s.next[sideLocal])", makeTrue, "connection"},
	{"segment_skips_draining_backend", "model/policy/balancer.go", "index < lists[class].length", "ORIGINAL && (!MUTATED || class == classAvailable)", "connection|delivery"},
	// Either check alone keeps most new connections away, so both have one name.
	{"draining_ignored", "model/policy/balancer.go", "backend.IsDraining()", makeFalse, "draining"},
	{"draining_ignored", "agent/core/backends.go", "!p.Message.Draining", makeTrue, "draining"},
	{"transit_keeps_own_address", "agent/core/backends.go", "isServed && info.Protocol == packet.ProtocolTCP", makeFalse, "connection"},
	{"balancer_ignores_firewall", "gateway/core/balancing.go", "case flags == 0:", "case flags == 0 && func() bool { if MUTATED { flags = geneve.FlagDecided }; return !MUTATED }():", "enforcement"},
	{"removed_backend_replies", "model/policy/connection.go", "!p.servesSource(traffic, quoted)", makeFalse, "enforcement"},
	{"direct_rule_ignores_services", "model/policy/compiler.go", "path.Balancer != nil || path.SourceBalancer != nil", "!MUTATED && (ORIGINAL)", "enforcement"},
	{"direct_rule_outlives_backend", "frontend/core/invalidation.go", "v.invalidatePort(port.ID, exactVersion)", skip, "enforcement"},
	{"later_fragment_keeps_own_address", "agent/core/fragments.go", "output = s.translateOutput(traffic.replacement, &info, output)", skip, "delivery"},
}

// A quarter of the seeds suffice, because the other tests have the same faults.
func TestBalancerHistories(t *testing.T) { runSeedRange(t, (*seedCount+3)/4, RunBalancers) }

func TestBalancerHistoriesHaveEachOutcome(t *testing.T) {
	missing := []string{"balanced_connections", "balanced_resets", "packets_with_a_required_backend", "deliveries_direct", "deliveries_required"}
	for seed := uint64(1); seed <= *seedCount && len(missing) > 0; seed++ {
		statistics, _ := RunBalancers(seed, nil)
		missing = slices.DeleteFunc(missing, func(name string) bool { return statistics[name] > 0 })
	}
	require.Empty(t, missing)
}
