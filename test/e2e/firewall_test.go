package e2e

import (
	"fmt"
	"slices"
	"testing"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

// changeInterval spreads a series of writes, so that packets meet each version.
const changeInterval = 20 * time.Millisecond

func TestDeletingARuleEndsItsConnectionInBothDirections(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, n *tenant) {
		n.enforce(newHTTPOnlyPolicy()...)
		requests := n.openConnection(80)
		replies := n.startReverseFlow(requests.definition, n.server)
		replies.waitForPath(n.client, n.path)

		n.enforce(newRuleDeletion("http"))
		requireNoDelivery(history.Now(), requests, replies)

		n.enforce(newRuleCreation("http", "allow", 100, "80"))
		allowTime := history.Now()
		requests.waitForPath(n.server, n.path)
		requests.requireNoLoss(allowTime, n.server)
	})
}

func TestOneCurrentHostEnforcesARuleChange(t *testing.T) {
	t.Parallel()
	for name, selectStaleHost := range map[string]func(*tenant) uint32{
		"stale-client": func(n *tenant) uint32 { return n.clientHost },
		"stale-server": func(n *tenant) uint32 { return n.serverHost },
	} {
		t.Run(name, func(t *testing.T) {
			runOnEachPath(t, func(_ *testing.T, n *tenant) {
				n.enforce(newHTTPOnlyPolicy()...)
				requests := n.openConnection(80)
				replies := n.startReverseFlow(requests.definition, n.server)
				replies.waitForPath(n.client, n.path)

				n.setHostFault(controlPartition, selectStaleHost(n))
				revocation := n.write(newRuleDeletion("http"))
				if n.isOneHost && n.path == history.PathDirect {
					// Both ends of the direct rule are cut off, so it stays in force.
					n.waitForPendingHosts(revocation, selectStaleHost(n))
					requests.requireNoLoss(0, n.server)
				} else {
					n.waitUntilInForce(revocation)
					requireNoDelivery(history.Now(), requests, replies)
				}
			})
		})
	}
}

func TestUnrelatedRuleChangesLoseNoPacket(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, n *tenant) {
		last := n.enforce(append(newHTTPOnlyPolicy(), newRuleCreation("unrelated", "allow", 50, "1000"))...)
		requests := n.openConnection(80)
		replies := n.startReverseFlow(requests.definition, n.server)
		for index := range 100 {
			last = n.write(newRuleDeletion("unrelated"),
				newRuleCreation("unrelated", []string{"allow", "deny"}[index%2], 50, fmt.Sprint(1001+index)))
			time.Sleep(changeInterval)
		}
		n.waitUntilInForce(last)
		requests.waitForPath(n.server, n.path)
		requests.requireNoLoss(0, n.server)
		replies.requireNoLoss(0, n.client)
	})
}

func TestRuleSetsReplaceEachOtherAtomically(t *testing.T) {
	// Each proper prefix of a replacement either opens port 22 or closes port 80.
	ruleSets := [2][]*fathomv1.Operation{
		{newRuleCreation("general", "allow", 200, "1-1000"), newRuleCreation("exception", "deny", 100, "22")},
		{newRuleCreation("general", "deny", 200, "1-1000"), newRuleCreation("exception", "allow", 100, "80")},
	}
	deletions := []*fathomv1.Operation{newRuleDeletion("exception"), newRuleDeletion("general")}
	runOnEachPath(t, func(_ *testing.T, n *tenant) {
		last := n.enforce(slices.Concat(ruleSets[1], []*fathomv1.Operation{newRuleDeletion(defaultRuleName)})...)
		denied := n.startFlow(n.newServerFlow(22))
		allowed := n.openConnection(80)
		for index := range 100 {
			last = n.write(slices.Concat(deletions, ruleSets[index%2])...)
			time.Sleep(changeInterval)
		}
		n.waitUntilInForce(last)
		allowed.waitForPath(n.server, n.path)
		allowed.requireNoLoss(0, n.server)
		requireNoDelivery(0, denied)
	})
}

func TestTagWithoutPortsMatchesNothing(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, n *tenant) {
		n.enforce(newRuleDeletion(defaultRuleName), newRuleCreation("from-client", "allow", 100, "80", "client"))
		untagged := n.startFlow(n.newFlow(n.bootVM(newPortCreation("untagged", n.clientHost)), n.server.Addresses[0],
			80))
		n.openConnection(80)

		// The successor has the address of the tag's last port, and a new tag that may reuse its storage.
		n.enforce(newPortDeletion("client"))
		successor := n.startFlow(n.newFlow(n.bootVM(newPortCreation("successor", n.clientHost, n.client.Addresses...)),
			n.server.Addresses[0], 80))
		inheritedReplies := n.startReverseFlow(successor.definition, n.server)
		requireNoDelivery(0, untagged, successor, inheritedReplies)

		n.client = n.bootVM(newPortCreation("client", n.clientHost))
		n.openConnection(80).requireNoLoss(0, n.server)
	})
}

func TestEachKindOfChangeEndsAndRestoresAConnection(t *testing.T) {
	runOnEachPath(t, func(_ *testing.T, n *tenant) {
		allow := newRuleCreation("http", "allow", 100, "80", "client")
		allow.GetCreateRule().TargetTags = []string{"server"}
		n.enforce(newRuleDeletion(defaultRuleName), allow)
		connection := n.openConnection(80)

		egressDenial := newRuleCreation("denial", "deny", 100, "80")
		egressDenial.GetCreateRule().Direction = "egress"
		egressDenial.GetCreateRule().RemotePrefixes = []string{n.subnet}
		for _, step := range []struct{ change, undo *fathomv1.Operation }{
			{newRuleCreation("denial", "deny", 100, "1-80"), newRuleDeletion("denial")},
			{egressDenial, newRuleDeletion("denial")},
			{newTagChange("client", "other"), newTagChange("client", "client")},
			{newTagChange("server", "other"), newTagChange("server", "server")},
			{newAddressChange("server", n.getAddress(30)), newAddressChange("server", n.server.Addresses[0])},
			{newAddressChange("client", n.getAddress(30)), newAddressChange("client", n.client.Addresses[0])},
		} {
			n.enforce(step.change)
			requireNoDelivery(history.Now(), connection)
			n.enforce(step.undo)
			undoTime := history.Now()
			connection.waitForPath(n.server, n.path)
			connection.requireNoLoss(undoTime, n.server)
		}
	})
}
