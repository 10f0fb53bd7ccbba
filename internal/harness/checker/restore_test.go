package checker

import (
	"testing"

	"github.com/stretchr/testify/assert"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

const testEpoch = 1_800_000_000_000_000

// restore records the restore of a backup that was taken between the two times.
func (b *builder) restore(epoch uint64, milliseconds, backupStartMs, backupEndMs int) {
	b.driver.AddEvent(&simv1.Event{Event: &simv1.Event_Restore{Restore: &simv1.Restore{
		Epoch: epoch, Time: toTime(milliseconds), BackupStartTime: toTime(backupStartMs), BackupEndTime: toTime(backupEndMs),
	}}})
	b.versions[acme] = epoch
	b.hosts[2].AddReports(history.Report{Time: toTime(milliseconds + 100), TenantID: other, Version: epoch, Host: 2})
}

func TestCheckerModelsARestore(t *testing.T) {
	deliverAfterReport := func(b *builder) {
		b.report(2, 6000, b.versions[acme])
		b.deliver(b.send(7000), db, history.PathGateway)
	}
	// In each history, version 2 denies the flow at 1 s, and version 3 permits it again at 2 s.
	for name, test := range map[string]struct {
		record   func(*builder)
		expected []Promise
	}{
		"versions continue from the epoch": {record: func(b *builder) {
			b.restore(testEpoch, 3000, 1500, 1600)
			b.write(acme, 4000, deleteRule("deny-db"))
			deliverAfterReport(b)
		}},
		"versions jump without a restore": {func(b *builder) {
			b.driver.AddWrite(buildWrite(acme, testEpoch+1, 4000, denyIngress("db")))
		}, []Promise{PromiseDurability}},
		"a discarded version is issued again": {func(b *builder) {
			b.restore(testEpoch, 3000, 1500, 1600)
			b.driver.AddWrite(buildWrite(acme, 3, 4000, deleteRule("deny-db")))
		}, []Promise{PromiseDurability}},
		"the backup lacks an acknowledged write": {func(b *builder) {
			b.restore(testEpoch, 3000, 1500, 1600)
			b.read(4000, &simv1.Read{Version: testEpoch, AllRules: true})
		}, []Promise{PromiseDurability}},
		"a host of the previous epoch enforces a discarded write": {record: func(b *builder) {
			b.restore(testEpoch, 3000, 1500, 1600)
			b.deliver(b.send(7000), db, history.PathGateway)
		}},
		"a host enforces a discarded write after its report": {func(b *builder) {
			b.restore(testEpoch, 3000, 1500, 1600)
			deliverAfterReport(b)
		}, []Promise{PromiseEnforcement}},
		"a second restore returns to the discarded write": {record: func(b *builder) {
			b.restore(testEpoch, 3000, 1500, 1600)
			b.restore(2*testEpoch, 4000, 2500, 2600)
			deliverAfterReport(b)
		}},
		"a write overlaps the backup": {record: func(b *builder) {
			b.restore(testEpoch, 3000, 1900, 2100)
			deliverAfterReport(b)
		}},
		"a host reports a discarded write of unknown outcome": {record: func(b *builder) {
			b.writeUnsaved(2500, simv1.Outcome_OUTCOME_UNKNOWN)
			b.report(2, 2600, 4)
			b.restore(testEpoch, 3000, 1500, 1600)
		}},
		"a host reports a discarded write whose retry is saved after the restore": {record: func(b *builder) {
			b.report(2, 2600, 4)
			b.restore(testEpoch, 3000, 1500, 1600)
			retried := buildWrite(acme, testEpoch+1, 2500, deleteRule("deny-db"))
			retried.ReturnTime = toTime(4000)
			b.driver.AddWrite(retried)
		}},
		"a host reports a version that the previous epoch never had": {func(b *builder) {
			b.restore(testEpoch, 3000, 1500, 1600)
			b.report(2, 4000, 4) // The host's final report is then a lower one.
		}, []Promise{PromiseReports, PromiseReports}},
		"a wait ignores a host of the previous epoch": {func(b *builder) {
			b.report(2, 2500, 3)
			b.restore(testEpoch, 3000, 1500, 1600)
			b.report(1, 4000, testEpoch)
			b.wait(5000, 2)
		}, []Promise{PromiseReports}},
		"a restored port receives nothing": {func(b *builder) {
			b.write(acme, 2700, deletePort("db"))
			b.restore(testEpoch, 3000, 2500, 2600)
			b.report(1, 4000, testEpoch)
			b.report(2, 4000, testEpoch)
			b.send(7000)
		}, []Promise{PromiseDelivery}},
	} {
		b := newBuilder(t)
		b.write(acme, 1000, denyIngress("db"))
		b.write(acme, 2000, deleteRule("deny-db"))
		test.record(b)
		var broken []Promise
		violations := b.check().Violations
		for _, violation := range violations {
			broken = append(broken, violation.Promise)
		}
		assert.Equal(t, test.expected, broken, "%s: %v", name, violations)
	}
}
