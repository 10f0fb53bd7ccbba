package simulation

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// mutation removes one check from a copy of a production file.
type mutation struct {
	name string
	// file is relative to internal/. original must occur in it exactly once.
	file, original string
	// template replaces original. ORIGINAL stands for original, and MUTATED is true while the mutation is selected.
	template string
	// promises is a regular expression for the promises of which the mutant must violate one.
	promises string
}

const (
	makeTrue  = "(MUTATED || ORIGINAL)"
	makeFalse = "(!MUTATED && ORIGINAL)"
	makeZero  = "ORIGINAL * map[bool]uint64{false: 1}[MUTATED]"
	skip      = "if !MUTATED { ORIGINAL }"
)

var mutations = []mutation{
	{"source_address_unchecked", "agent/core/send.go", "!slices.Contains(p.Addresses, info.Source)", makeFalse, "enforcement"},
	{"source_omits_applied_version", "agent/core/send.go", ".version.applied", makeZero, "enforcement"},
	{"source_omits_bound_version", "agent/core/send.go", "p.BoundVersion", makeZero, "delivery"},
	{
		"source_ignores_direct_permissions", "agent/core/send.go", "rule.outbound.Permits(judged, rule.peer.PortID)",
		makeTrue, "enforcement",
	},
	{
		"source_ignores_confirmation", "agent/core/send.go",
		"s.selector.checkDirectPath(now, p, rule, &header, run, hashFlow(info), output)", "(ORIGINAL || MUTATED)",
		"transition",
	},
	{"source_ignores_relayed_answers", "agent/core/relaycheck.go", "rule.relay.answerCount++", skip, "transition"},

	{"gateway_decides_below_version", "gateway/core/decide.go", "tenant.Version() < r.version", makeFalse, "enforcement"},
	{
		"gateway_does_not_hold", "gateway/core/hold.go", "!h.memory.hasCapacity(&tenant.queue, HoldLimitBytes)",
		makeTrue, "delivery",
	},
	{"gateway_does_not_pass_to_peer", "gateway/core/hold.go", "version >= tenant.getPeerVersion(now)", makeFalse, "delivery"},
	{
		"gateway_ignores_source_binding", "gateway/core/decide.go", "isBindingCurrent(state, path.Source, r.source, r.version)",
		makeTrue, "enforcement",
	},
	{"gateway_ignores_firewall", "model/policy/connection.go", "decision.Allowed", makeTrue, "enforcement"},
	{
		"gateway_omits_version", "gateway/core/decide.go", "v.version",
		"map[bool]uint64{false: ORIGINAL, true: header.Version}[MUTATED]", "protocol",
	},

	{"destination_ignores_tag", "network/geneve/codec.go", "return packet.DropAuthentication", skip, "isolation"},
	{"destination_ignores_tenant", "agent/core/tables.go", "p.TenantID != header.TenantID", makeFalse, "isolation"},
	{"destination_ignores_generation", "agent/core/tables.go", "p.getBinding() != header.Destination", makeFalse, "enforcement"},
	{
		"destination_ignores_version", "agent/core/receive.go", "if (header.Version <",
		"if (!MUTATED && header.Version <", "enforcement",
	},
	{"destination_ignores_returned_flag", "agent/core/receive.go", "!wasReturned", makeTrue, "delivery"},
	{"destination_ignores_direct_source", "agent/core/rules.go", "r.peer == source", makeTrue, "enforcement"},
	{
		"destination_ignores_direct_permissions", "agent/core/receive.go", "rule.inbound.Permits(traffic, p.ID)",
		makeTrue, "enforcement",
	},

	{"destination_does_not_return", "agent/core/receive.go", "!r.returns.admit(now, header)", makeTrue, "delivery"},
	{"destination_does_not_hold", "agent/core/receive.go", "r.holdPayload(now, source, &header, payload)", skip, "delivery"},
	{
		"return_omits_applied_version", "agent/core/receive.go",
		"header.Version = max(header.Version, t.version.applied)", skip, "enforcement",
	},
	{"return_omits_departure_version", "agent/core/receive.go", "header.Version = departureVersion", skip, "delivery"},
	{"return_without_tombstone", "agent/core/receive.go", "record != nil", makeFalse, "protocol"},

	{"reply_ignores_opener", "model/policy/firewall.go", "t.OpenerPortID == portID", makeTrue, "enforcement"},
	{
		"reply_ignores_opening_rules", "model/policy/firewall.go",
		"p.decideDirection(reversedDirection, traffic.Opening)",
		"map[bool]Decision{false: ORIGINAL, true: {Allowed: true}}[MUTATED]", "enforcement",
	},
	{"reply_unmarked", "agent/conntrack/opener.go", "marks.Flags |= geneve.FlagReply", skip, "delivery"},
	{"guess_unmarked", "model/policy/connection.go", "header.Flags&geneve.FlagGuess != 0", makeFalse, "enforcement"},
	{
		"opener_changes_without_silence", "agent/conntrack/opener.go", "!c.isOpenerActive && hasObservedSilence()", makeTrue,
		"enforcement",
	},
	{"restart_loses_connections", "agent/core/saved.go", "s.tracker.restoreConnections(now)", skip, "delivery"},
	{
		"route_rule_ignores_scope", "frontend/core/resolve.go", "path.Scope().Bits() > destination.Bits()", makeFalse,
		"enforcement",
	},
	{
		"route_change_keeps_direct_rule", "frontend/core/invalidation.go", "rule.dependency.IncludesPrefix(prefix)",
		makeFalse, "enforcement",
	},
	{
		"firewall_change_keeps_direct_rule", "frontend/core/invalidation.go",
		"rule.dependency.IncludesRule(&selector)", makeFalse, "enforcement",
	},
	{
		"narrowed_rule_ignores_used_service", "frontend/core/invalidation.go", "rule.use.isSelectedBy(&selector)",
		makeFalse, "enforcement",
	},
	{
		"stale_rule_does_not_limit_version", "frontend/core/invalidation.go", "limit = min(limit, rule.exactVersion)",
		skip, "enforcement",
	},

	{
		"stale_frontend_updates_host", "frontend/core/sessions.go", "state.Positions.Covers(session.helloPositions)",
		makeTrue, "protocol|reports",
	},
	{
		"tick_overtakes_update", "agent/core/ticks.go", "tick.Sequence > s.sequence.applied", makeFalse,
		"enforcement|reports",
	},
	{"tick_overtakes_unsent_port", "frontend/core/versions.go", "h.isSliceChanged ||", "!MUTATED && ORIGINAL", "enforcement|reports"},
	{"tick_of_other_session", "session/sessiontick/codec.go", "if !isAuthentic", "if !MUTATED && !isAuthentic", ".*"},
	{"tick_omits_positions", "agent/core/ticks.go", "s.advanceIndexes(tick)", skip, "protocol|reports"},
	{"receipt_before_save", "agent/core/ticks.go", "s.ticks.pending[0].changeCount <= s.changes.durable", makeTrue, "waits"},
	{"receipt_below_slice_version", "agent/core/ticks.go", "case !isReportable:", "case !MUTATED && !isReportable:", "waits"},
	{"claim_ignores_unsent_port", "frontend/core/ticks.go", "!session.hasPortChange", makeTrue, "waits"},
	{"claim_ignores_exceptions", "frontend/core/settlement.go", "len(settled.exceptions) == 0", makeTrue, "waits"},
	{"claim_covers_late_host", "frontend/core/settlement.go", "state.settled.snapshot.number >= t.shared.number", makeTrue, "waits"},
	{"restart_without_linearizable_read", "frontend/core/sessions.go", "hello.Restarted", makeFalse, "reports"},
	{"unread_shard_reported", "agent/core/update.go", "s.unreadShards = update.UnreadShards", skip, "reports"},
	{"restart_below_slice_version", "agent/core/update.go", "t.minReportedVersion = versions.Slice", skip, "reports"},
	{
		"report_before_save", "agent/core/saved.go", "t.version.saving = t.version.applied",
		"ORIGINAL; if MUTATED { t.version.durable = t.version.applied }", "enforcement|delivery|reports",
	},
}

// churnMutations are caught by TestChurnHistories.
var churnMutations = []mutation{
	{"claim_covers_abandoned_session", "frontend/core/settlement.go", "s.settlement.requiredPositionNumber != 0", makeFalse, "waits"},
	{"claim_covers_forgotten_session", "frontend/core/settlement.go", "latest == nil", makeFalse, "waits"},
	{"hint_behind_session", "agent/core/hints.go", "s.isBehind(epoch, model.ShardOfID(portID), hinted.Index)", makeTrue, "enforcement"},
	{"provisional_port_outlives_update", "agent/core/hints.go", "indexes[shard] < p.provisionalIndex", makeTrue, "enforcement"},
	{"tick_of_removed_tenant", "frontend/core/ticks.go", "!isHeld", makeFalse, "enforcement"},
	{"fence_confirmed_before_save", "agent/core/fence.go", "s.changes.durable >= s.fenceChange", makeTrue, "reports"},
}

// waitMutations are caught by TestWaitHistories. Each removes one condition of the in-force rule.
var waitMutations = []mutation{
	{"wait_ignores_frontend_clearance", "controller/clearance/evaluate.go", "source.latest.Covers(version)", makeTrue, waitPromises},
	{
		"wait_trusts_unlisted_process", "controller/clearance/evaluate.go", "source.latest.ProcessId != server.ProcessId", makeFalse,
		waitPromises,
	},
	{"skip_without_registrars", "controller/clearance/skipping.go", "len(latest.Registrars) > 0", makeTrue, waitPromises},
	{"wait_ignores_baseline", "controller/clearance/sessions.go", "current.synchronizedIndex >= t.list.Baseline", makeTrue, waitPromises},
	{"wait_ignores_stale_pairs", "controller/clearance/sessions.go", "t.rules.setRules(hostID, rules)", skip, waitPromises},
	{"wait_ignores_pair_on_one_host", "controller/clearance/rules.go", "!isMutual", "(ORIGINAL || MUTATED && key == key.reverse())", waitPromises},
	{
		"wait_trusts_earlier_session", "controller/clearance/sessions.go", "s.number > other.number",
		"map[bool]bool{false: ORIGINAL, true: s.number < other.number}[MUTATED]", waitPromises,
	},
	{
		"wait_orders_processes_by_number", "controller/clearance/sessions.go", "s.agentProcessID == other.agentProcessID", makeTrue,
		waitPromises,
	},
	{"wait_settles_listed_host", "controller/clearance/evaluate.go", "latest.listing != nil", makeFalse, waitPromises},

	{"clearance_omits_pending_change", "frontend/core/clearance.go", "addException(change.tenantID, change.exactVersion)", skip, waitPromises},
	{"clearance_omits_stale_rule", "frontend/core/clearance.go", "addException(entry.tenant.id, limit)", skip, waitPromises},
	{"clearance_omits_pending_scan", "frontend/core/clearance.go", "addException(tenant.id, limit)", skip, waitPromises},
	{"clearance_omits_subnet_change", "frontend/core/loop.go", "l.clearance.addTenantChange(entry, delta.Version-1)", skip, waitPromises},
	{"clearance_omits_port_change", "frontend/core/frontend.go", "loop.clearance.addPortChange(session, port, version)", skip, waitPromises},
	{"clearance_omits_closed_port_change", "frontend/core/baseline.go", "|| s.isTrackedWhileClosed()", "ORIGINAL && !MUTATED", waitPromises},
	{
		"clearance_omits_withdrawn_rule", "frontend/core/rules.go", "d.clearance.addRuleChange(rule)\n\trules.table",
		"if !MUTATED { d.clearance.addRuleChange(rule) }\n\trules.table", waitPromises,
	},
	{
		"clearance_omits_replaced_rule", "frontend/core/rules.go", "d.clearance.addRuleChange(rule)\n\trule.sent",
		"if !MUTATED { d.clearance.addRuleChange(rule) }\n\trule.sent", waitPromises,
	},
	{"closed_session_forgets_rules", "frontend/core/sessionrecords.go", "t.addRuleChange(flow.Value)", skip, waitPromises},
	{"snapshot_keeps_hosts_tracked", "frontend/core/sessions.go", "t.loop.clearance.handleSnapshot()", skip, waitPromises},
	{
		"baseline_without_acknowledgement", "frontend/core/baseline.go", "state.baselineSequence = update.Sequence",
		"ORIGINAL; defer func() { if MUTATED { state.synchronizedIndex = state.proposedIndex; t.changedHostIDs[session.hostID] = true } }()",
		waitPromises,
	},
	{"overtaken_hello_is_accepted", "frontend/core/sessions.go", "t.loop.clearance.isOvertaken(hostID, hello)", makeFalse, waitPromises},
	{
		"hello_of_other_process_discards_rules", "frontend/core/sessionrecords.go", "hello.AgentProcessId == previous.GetAgentProcessId()",
		makeTrue, waitPromises,
	},
	{"new_session_omits_port_changes", "frontend/core/baseline.go", "s.clearance.changes = append(s.clearance.changes, tracking.portChanges...)", skip, waitPromises},
}

// serverMutations are caught by TestServerHistories. Each removes one condition of the server list.
var serverMutations = []mutation{
	{"unverified_gateway_decides", "gateway/core/forwarder.go", "config.State.IsUnverified", makeFalse, waitPromises},
	{"pool_keeps_removed_gateway", "frontend/core/membership.go", "m.servers != nil", makeFalse, waitPromises},

	{"barrier_ends_early", "replication/listing/listing.go", "!m.state.Positions.Covers(positions)", makeFalse, waitPromises},
	{"start_ignores_saved_activation", "replication/listing/listing.go", "m.getAppliedRemoval().Covers(m.config.Saved)", makeTrue, waitPromises},
	{"removed_server_rejoins_serving", "replication/listing/listing.go", "m.state.IsUnverified = true\n\t\tm.removalCount++", skip, waitPromises},
	{"removed_peer_answers", "replication/listing/listing.go", "|| !m.IsPermitted():", "|| !MUTATED && !m.IsPermitted():", waitPromises},
	{"peer_lacks_removal", "replication/listing/listing.go", "!m.getAppliedRemoval().Covers(Removal{request.Epoch, request.RemovalIndex})", makeFalse, waitPromises},

	{"confirmation_of_any_list", "replication/link/server_view.go", "listing.GetListIndex() >= index", makeTrue, waitPromises},

	{"removal_without_baseline", "controller/catalog/servers.go", "change.RemovalIndex = change.Index\n\t\tchange.Baseline = change.Index",
		"change.RemovalIndex = change.Index; if activates || !MUTATED { change.Baseline = change.Index }", waitPromises},
	{"stop_outlives_peer_start", "model/servers.go", "l.PeerStartIndex\n", "l.PeerStartIndex * map[bool]uint64{false: 1}[MUTATED]\n", waitPromises},
	{"stop_outlives_crash", "controller/catalog/servers.go", "listed != nil && !isStopped", makeFalse, waitPromises},
	{"stop_needs_no_confirmation", "controller/catalog/servers.go", "change.UnconfirmedIndex != 0", makeFalse, waitPromises},
	{"late_stop_accepted", "controller/catalog/servers.go", "request.ListIndex >= e.list.PeerStartIndex", makeTrue, waitPromises},
	{"late_join_accepted", "controller/catalog/servers.go", "request.ListIndex >= e.list.RemovalIndex", makeTrue, waitPromises},

	{"unverified_frontend_offloads", "frontend/core/rules.go", "state.IsUnverified", makeFalse, waitPromises},
	{"removed_frontend_offloads", "frontend/core/rules.go", "state.IsUnlisted", makeFalse, waitPromises},
	{"read_precedes_listing", "replication/listing/listing.go", "barrier.precedesListing && m.getList().IsActive()", makeFalse, waitPromises},
	{"confirmation_precedes_save", "replication/listing/listing.go", "; !isUnsaved", "; MUTATED || !isUnsaved", waitPromises},
	{"unverified_peer_answers", "replication/listing/listing.go", "case m.state.IsUnverified", "case !MUTATED && m.state.IsUnverified", waitPromises},
	{"confirmation_of_any_process", "replication/link/server_view.go", "listing.GetProcessId() == server.ProcessId", makeTrue, waitPromises},
	{"confirmation_of_any_count", "replication/link/server_view.go", "listing.GetPeerBarrierCount() == server.PeerBarrierCount", makeTrue, waitPromises},
	{"frontend_crash_without_baseline", "controller/catalog/servers.go", "if e.hasLostSessions &&", "if !MUTATED && e.hasLostSessions &&", waitPromises},
	{"handover_of_any_process", "controller/catalog/servers.go", "request.PredecessorId == listed.ProcessId", makeTrue, waitPromises},
	{"handover_omits_pending_port", "frontend/core/handover.go", "!changedKeys[changeKey{changeOfPort, port.TenantID(), port.ID()}]", makeTrue, waitPromises},
	{"handover_omits_rules", "frontend/core/handover.go", "change.kind == changeOfRule", makeFalse, waitPromises},
	{"handover_omits_later_port_change", "frontend/core/handover.go", "len(t.inherited.byID) == 0", makeTrue, waitPromises},
}

// registrarMutations are caught by TestRegistrarHistories. Each removes one condition under which a wait skips a frontend.
var registrarMutations = []mutation{
	{"skip_with_one_registrar", "controller/clearance/skipping.go", "latest.Registrars, isMissing", "latest.Registrars[:min(len(latest.Registrars), map[bool]int{false: 2, true: 1}[MUTATED])], isMissing", waitPromises},
	{"skip_with_lagging_registrar", "controller/clearance/skipping.go", "!registrar.latest.HasReached(version)", makeFalse, waitPromises},
	{"skip_ignores_later_registration", "controller/clearance/skipping.go", "registration.Sequence > latest.RegistrationSequence", makeFalse, waitPromises},
	{"skip_with_clearance_before_list", "controller/clearance/skipping.go", "latest.Indexes[model.SystemShard] >= list.GetResetIndex(source.name)", makeTrue, waitPromises},
	{"skip_ignores_registered_pair", "controller/clearance/skipping.go", "frontendsByRule[key.reverse()] != nil", makeFalse, waitPromises},
	{"skip_ignores_listed_peer", "controller/clearance/skipping.go", "t.rules.isStale(key.reverse(), query.Version.Version)", makeFalse, waitPromises},
	{"skip_ignores_port_change", "controller/clearance/skipping.go", "!finished.Covers(change.HistoryPoint)", makeFalse, waitPromises},
	{"skip_ignores_short_history", "controller/clearance/skipping.go", "finished.Covers(query.History.Start)", makeTrue, waitPromises},
	{"skip_ignores_exception", "controller/clearance/skipping.go", "f.latest.GetExactVersion(version.TenantId)", "max(ORIGINAL, map[bool]uint64{true: version.Version}[MUTATED])", waitPromises},
	{"history_omits_subnet_change", "controller/machine/recent_versions.go", "result.ChangesSubnets", makeFalse, waitPromises},

	{"rule_precedes_registration", "frontend/core/rules.go", "!d.registerRule(rule)", "(ORIGINAL && !MUTATED)", waitPromises},
	{"rule_precedes_barrier", "frontend/core/registrars.go", "positions.Indexes[shard] >= answer.Indexes[shard]", makeTrue, waitPromises},
	{"record_omits_unsent_rule", "frontend/core/registeredrules.go", "peerHostID != 0 {", "!MUTATED && ORIGINAL", waitPromises},
	{"unverified_registrar_answers", "frontend/core/registrars.go", "f.state.IsUnverified", makeFalse, waitPromises},
	{"drop_precedes_answer", "frontend/core/registrars.go", "slices.Min(r.confirmedSequences) >= r.dropSequence", makeTrue, waitPromises},
	{"drop_precedes_read", "frontend/core/registrars.go", "f.hasReadAllShards(r.dropBarrier)", makeTrue, waitPromises},
	{"drop_precedes_reset", "frontend/core/registrars.go", "servers.GetResetIndex(f.config.Name) > r.dropIndex", makeTrue, waitPromises},
	{"skipped_frontend_answers_barrier", "frontend/core/registrars.go", "r.update(); len(r.names) > 0", "r.update(); !MUTATED && len(r.names) > 0", waitPromises},
}

// suspensionMutations are caught by TestSuspensionHistories. Each removes one condition under which a wait of release 5 stays true.
var suspensionMutations = []mutation{
	{"suspension_keeps_pool", "frontend/core/membership.go", "m.servers.IsSuspended(member.Name)", makeFalse, waitPromises},
	{"suspension_is_no_removal", "controller/catalog/servers.go", "change.SuspensionIndex, change.RemovalIndex = change.Index, change.Index", "change.SuspensionIndex = change.Index; if !MUTATED { change.RemovalIndex = change.Index }", waitPromises},
	{"suspension_keeps_stops", "controller/catalog/servers.go", "|| e.hasSuspension", "ORIGINAL && !MUTATED", waitPromises},
	{"suspension_ends_with_process", "controller/catalog/servers.go", "= 0, listed.GetSuspension()", "ORIGINAL; if MUTATED { server.Suspension = nil }", waitPromises},
	{"suspension_ends_without_read", "replication/link/server_view.go", "listing.ReadReturnIndex == returnIndex", makeTrue, waitPromises},
	{"suspended_gateway_answers", "replication/listing/listing.go", "m.findEntry().GetSuspension() != nil", makeFalse, waitPromises},
	{"suspension_spares_peer_start", "replication/listing/suspension.go", "index != 0 && !position", "!MUTATED && ORIGINAL", waitPromises},
	{"suspension_spares_gateway_barrier", "frontend/core/gatewaybarrier.go", "r.frontend.state.Registry.Servers().SuspensionIndex", makeZero, waitPromises},
}

// gatewayBarrierMutations are caught by TestGatewayBarrierHistories.
var gatewayBarrierMutations = []mutation{
	{"drop_needs_no_gateway", "frontend/core/gatewaybarrier.go", "r.gatewayBarrier == r.describeDrop()", makeTrue, waitPromises},
	{"gateway_request_omits_removal", "frontend/core/gatewaybarrier.go", "list.RemovalIndex", makeZero, waitPromises},
	{"gateway_barrier_is_uncounted", "replication/listing/listing.go", "m.peerBarrierCount++", skip, waitPromises},
}

// outsideMutations are caught by TestOutsideHistories.
var nameMutations = []mutation{
	{"name_query_omits_version", "agent/core/dns.go", "r.getSendVersion(p)", "max(1, " + makeZero + ", p.BoundVersion)", "names"},
	{"name_query_ignores_binding", "gateway/core/names.go", "isBindingCurrent(state, port, header.Source, version)", makeTrue, "names"},
}

var outsideMutations = []mutation{
	{"reuse_ignores_uplinks", "controller/catalog/reservations.go", "reservation.ReleaseVersion <= minVersion", makeTrue, "isolation"},
	{"gateway_ignores_release", "model/policy/external.go", "reservation.IsReleased()", makeFalse, "isolation"},
	{"gateway_ignores_block", "gateway/core/outbound.go", "mapping.ContainsPort(natPort)", makeTrue, "enforcement"},
	{"source_omits_second_proposal", "agent/core/receive.go", "r.tracker.restoreProposal(now, header, payload, &info)", skip, "delivery"},
	{"lagging_uplink_passes_back", "gateway/core/hold.go", "!isLooping", makeTrue, "delivery"},
}

// portWaitMutations are caught by TestPortWaitHistories.
var portWaitMutations = []mutation{
	{"port_wait_ignores_former_host", "controller/catalog/port_waits.go", "release.TenantID == tenant.ID()", "ORIGINAL && !(MUTATED && receiverIDs[release.PortID])", waitPromises},
	{"port_wait_ignores_former_owner", "controller/catalog/port_waits.go", "release.overlapsAny(destinations)", makeFalse, waitPromises},
	{"port_wait_ignores_public_address", "controller/catalog/port_waits.go", "access != nil", makeFalse, waitPromises},
	{"port_wait_ignores_former_next_hop", "controller/catalog/port_waits.go", "receiverIDs[entry.NextHopPortID]", makeFalse, waitPromises},
	{"port_update_releases_nothing", "controller/catalog/port.go", "w.recordReleases(previous, false)", skip, waitPromises},
}

// waitPromises leaves out liveness, so that a mutant is caught only by a false answer.
const waitPromises = "enforcement|waits"

const mutationVariable = "SIMULATION_MUTATION"

// buildMutantBinary compiles this package's tests with an overlay that has all mutations, each
// switched by mutationVariable. The production files themselves have no such switches.
func buildMutantBinary(t *testing.T) string {
	sources := map[string]string{}
	for _, current := range slices.Concat(
		mutations, waitMutations, serverMutations, registrarMutations, gatewayBarrierMutations, suspensionMutations,
		outsideMutations, churnMutations, nameMutations, balancerMutations,
		portWaitMutations,
	) {
		path, err := filepath.Abs(filepath.Join("../..", current.file))
		require.NoError(t, err)
		if sources[path] == "" {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			sources[path] = string(content)
			sources[filepath.Join(filepath.Dir(path), "mutation.go")] = fmt.Sprintf(
				"package %s\nimport \"os\"\nvar selectedMutation = os.Getenv(%q)\n", filepath.Base(filepath.Dir(path)), mutationVariable)
		}
		require.Equal(t, 1, strings.Count(sources[path], current.original),
			"occurrences of %q in %s; if that check was rewritten, update the mutation %s", current.original, current.file, current.name)
		replacer := strings.NewReplacer("ORIGINAL", current.original,
			"MUTATED", fmt.Sprintf("(selectedMutation == %q)", current.name))
		sources[path] = strings.Replace(sources[path], current.original, replacer.Replace(current.template), 1)
	}

	directory := t.TempDir()
	replacements := map[string]string{}
	for path, source := range sources {
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d.go", len(replacements)))
		require.NoError(t, os.WriteFile(replacements[path], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	binaryPath := filepath.Join(directory, "mutant.test")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	build := exec.CommandContext(t.Context(), "go", "test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binaryPath)
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}

func TestRemovedCheckIsCaught(t *testing.T) {
	binaryPath := buildMutantBinary(t)
	runMutants(t, binaryPath, mutations, "TestRandomHistories", Run)
	runMutants(t, binaryPath, churnMutations, "TestChurnHistories", RunChurn)
	runMutants(t, binaryPath, serverMutations, "TestServerHistories", RunServers)
	runMutants(t, binaryPath, registrarMutations, "TestRegistrarHistories", RunRegistrars)
	runMutants(t, binaryPath, gatewayBarrierMutations, "TestGatewayBarrierHistories", RunGatewayBarriers)
	runMutants(t, binaryPath, suspensionMutations, "TestSuspensionHistories", RunSuspensions)
	runMutants(t, binaryPath, outsideMutations, "TestOutsideHistories", RunOutside)
	runMutants(t, binaryPath, nameMutations, "TestNameHistories", RunNames)
	runMutants(t, binaryPath, balancerMutations, "TestBalancerHistories", RunBalancers)
	runMutants(t, binaryPath, portWaitMutations, "TestPortWaitHistories", RunPortWaits)
	runMutants(t, binaryPath, waitMutations, "TestWaitHistories", RunWaits)
}

// runMutants requires that testName fails with each of selected, for a seed that passes runSeed without it.
func runMutants(t *testing.T, binaryPath string, selected []mutation, testName string, runSeed func(uint64, io.Writer) (Statistics, error)) {
	for _, current := range selected {
		t.Run(current.name, func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), binaryPath,
				"-test.run", testName, "-seeds", "5000", "-promises", current.promises)
			command.Env = append(os.Environ(), mutationVariable+"="+current.name, "GOMAXPROCS=1")
			output, err := command.CombinedOutput()
			require.Error(t, err, "no seed catches the mutation")
			match := regexp.MustCompile(`seed (\d+) violates \w+`).FindStringSubmatch(string(output))
			require.NotNil(t, match, "%s", output)
			t.Log(match[0])

			seed, err := strconv.ParseUint(match[1], 10, 64)
			require.NoError(t, err)
			_, violation := runSeed(seed, nil)
			require.NoError(t, violation, "seed %d also fails without the mutation", seed)
		})
	}
}
