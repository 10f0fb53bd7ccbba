package raftnode

// A rolled-back disk holds a rolled-back membership, so the voters of a former configuration of the system shard can
// give each other all the reports that rejoin.go asks for. Witnesses supply the evidence that the disks lack.
// spec/witnesses.pml and spec/placement.pml model these rules, and journal/decisions/witnesses.md explains them:
//
//   - A record names the members that vote once the current move is complete, and the witnesses.
//   - A learner is promoted, and one witness is added or removed, only after a majority of the current record's
//     witnesses have stored it.
//   - A start without a grant needs a record from a majority of the latest known record's witnesses, and a report from
//     each of its members.
//   - Every start must reach the record's entry, which follows the log, so a rollback of all voters is refused too.
//
// A controller also stores the latest record that it knows, outside its data directory.

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/replication/witness"
)

// oldDisksReason covers both orders, which no controller can tell apart: an idle shard lacks nothing on old disks, and so
// starts a term there that the current disks then lack.
const oldDisksReason = "cannot prove safety: a witness knows a later state than the controllers that answer, so other disks " +
	"have served since these. If these are old, start the current controllers. If these are the current ones, and old disks have " +
	"run meanwhile, run `fathom cluster recover` on these. If the current disks are lost, accept the loss with `fathom cluster restore` or `recover`"

// errSuperseded stops an engine that serves although a later state exists.
var errSuperseded = errors.New("a witness knows a later state")

// WitnessConfig connects a node to the witnesses.
type WitnessConfig struct {
	// Key authenticates records. It is equal on all members, and unknown to witnesses.
	Key []byte
	// Store holds this node's own copy of the record.
	Store *witness.Store
	// IsEnabled reports whether the cluster may begin to write records.
	IsEnabled func() bool
	// ListWitnesses returns the reachable processes that can be witnesses, the preferred ones first.
	ListWitnesses func() []witness.Witness
}

func (c *WitnessConfig) computeMAC(record *witnessv1.Record) []byte {
	content := record.CloneVT()
	content.Mac = nil
	mac := hmac.New(sha256.New, c.Key)
	mac.Write([]byte("witness record\x00"))
	mac.Write(mustEncode(content.MarshalVT()))
	return mac.Sum(nil)
}

func (c *WitnessConfig) isAuthentic(record *witnessv1.Record) bool {
	return record != nil && hmac.Equal(record.Mac, c.computeMAC(record))
}

// witnessView is what one poll of the witnesses found. It is immutable.
type witnessView struct {
	pollTime time.Time
	// latest is the latest record that this node has seen, or nil.
	latest *witnessv1.Record
	// holders are the reachable processes that have a record, the preferred ones first.
	holders []witness.Witness
	// progress is that of each reachable process.
	progress []*witnessv1.Progress
	// contactTimes has the time at which each witness or holder last had the latest record, or had stored a new one.
	contactTimes map[string]time.Time
}

// listMissing returns the elements of names that are not known to hold a record at or after minimum.
func (v *witnessView) listMissing(names []string, minimum *witnessv1.Record) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		return slices.ContainsFunc(v.holders, func(holder witness.Witness) bool {
			return holder.Name == name && witness.CompareRecords(holder.State.Record, minimum) >= 0
		})
	})
}

// hasMajority reports whether names is empty, or a majority of them hold a record at or after minimum.
func (v *witnessView) hasMajority(names []string, minimum *witnessv1.Record) bool {
	return len(names) == 0 || len(names)-len(v.listMissing(names, minimum)) >= getQuorumSize(len(names))
}

func (v *witnessView) isLost(name string) bool {
	contactTime, found := v.contactTimes[name]
	return found && v.pollTime.Sub(contactTime) > lossTimeout
}

func (v *witnessView) updateContactTimes(previous *witnessView, witnessNames []string) {
	now := time.Now()
	v.pollTime = now
	for _, name := range witnessNames {
		v.contactTimes[name] = cmp.Or(previous.contactTimes[name], now)
	}
	for _, holder := range v.holders {
		v.contactTimes[holder.Name] = now
		isUnchanged := len(previous.listMissing([]string{holder.Name}, holder.State.Record)) == 0
		if isUnchanged && witness.CompareRecords(holder.State.Record, v.latest) < 0 {
			v.contactTimes[holder.Name] = previous.contactTimes[holder.Name]
		}
	}
}

// excludeLostHolders returns the view without the holders that store no new records, as with a full disk.
// They still answer for a start, but no change can rely on them.
func (v *witnessView) excludeLostHolders() *witnessView {
	reduced := *v
	reduced.holders = slices.DeleteFunc(slices.Clone(v.holders), func(holder witness.Witness) bool { return v.isLost(holder.Name) })
	return &reduced
}

// describeMissingMajority says which witnesses are missing, and what the operator can do.
func (v *witnessView) describeMissingMajority(names []string) string {
	return fmt.Sprintf("a majority of the witnesses (%s) is needed, and %s did not answer with a record, or cannot store one; "+
		"start or repair them, or run `fathom cluster confirm` if they will not return",
		strings.Join(names, ", "), strings.Join(v.listMissing(names, nil), ", "))
}

// newWitnessRecord returns the record of membership, without its entry and MAC.
func newWitnessRecord(membership *shardv1.Membership) *witnessv1.Record {
	return &witnessv1.Record{
		Epoch:        membership.Epoch,
		Version:      membership.Witnesses.GetVersion(),
		MemberIds:    slices.Sorted(slices.Values(getPlacement(membership, systemShard).ReplicaIds)),
		WitnessNames: membership.Witnesses.GetNames(),
	}
}

// isWitnessed reports whether a majority of the witnesses have stored the record of membership, or none are named.
func isWitnessed(membership *shardv1.Membership) bool {
	witnesses := membership.Witnesses
	return len(witnesses.GetNames()) == 0 || witnesses.StoredVersion == witnesses.Version
}

// watchWitnesses publishes the witnessView, and stores the current record here and at the witnesses.
func (e *engine) watchWitnesses() {
	for {
		config := e.node.config.Witnesses
		reachable := config.ListWitnesses()
		view := e.publishWitnessView(reachable)
		interval := membershipPollInterval
		if status := e.node.ShardStatus(systemShard); status.IsServing {
			e.synchronizeRecords(view, reachable, status)
		} else {
			interval = e.node.config.ElectionTimeout / electionTicks
		}
		latest := e.node.witnessView.Load().latest
		if stored := config.Store.GetState(); witness.CompareRecords(latest, stored.Record) > 0 {
			// A stalled disk must not stop the polls.
			e.tasks.Go(func() { config.Store.ApplyUpdate(&witnessv1.State{Incarnation: stored.Incarnation, Record: latest}) })
		}
		if notify.Sleep(e.ctx, interval) != nil {
			return
		}
	}
}

func (e *engine) publishWitnessView(reachable []witness.Witness) *witnessView {
	config := e.node.config.Witnesses
	previous := e.node.witnessView.Load()
	view := &witnessView{latest: previous.latest, progress: listProgress(reachable), contactTimes: map[string]time.Time{}}
	for _, candidate := range reachable {
		if record := candidate.State.Record; config.isAuthentic(record) {
			view.holders = append(view.holders, candidate)
			view.latest = slices.MaxFunc([]*witnessv1.Record{view.latest, record}, witness.CompareRecords)
		}
	}
	view.updateContactTimes(previous, e.getMembership().Witnesses.GetNames())
	e.node.witnessView.Store(view)
	if len(view.holders) > len(previous.holders) {
		e.post(func() { e.findGroup(systemShard).pollRejoin() })
	}
	return view
}

// synchronizeRecords brings view.latest, and on the leader the reachable processes, to the record of the applied state.
func (e *engine) synchronizeRecords(view *witnessView, reachable []witness.Witness, status ReplicaStatus) {
	if view.latest.GetEpoch() > e.epoch {
		e.stop(errSuperseded)
		return
	}
	membership := e.getMembership()
	current := newWitnessRecord(membership)
	current.Index = status.Applied.Index
	outdated := slices.DeleteFunc(reachable, func(candidate witness.Witness) bool {
		return !status.IsLeader || witness.CompareRecords(candidate.State.Record, current) >= 0
	})
	order := witness.CompareRecords(view.latest, current)
	isEnabled := membership.Witnesses != nil || view.latest != nil && view.latest.Epoch == e.epoch
	if !isEnabled || order == 0 && len(outdated) == 0 {
		return
	}
	// The barrier follows the witnesses' answers, so one that has lost a record gets no earlier one.
	if _, err := e.node.ReadBarrier(e.ctx, systemShard); err != nil {
		return
	}
	record := e.captureWitnessRecord()
	switch {
	case record == nil:
		return
	case witness.CompareRecords(view.latest, record) > 0:
		e.stop(errSuperseded)
		return
	}
	updated := *view
	updated.latest = record
	e.node.witnessView.Store(&updated)
	for _, candidate := range outdated {
		candidate.SendUpdate(&witnessv1.State{Incarnation: candidate.State.Incarnation, Record: record})
	}
}

// captureWitnessRecord returns the record of the committed membership, or nil if the engine has stopped.
func (e *engine) captureWitnessRecord() *witnessv1.Record {
	records := make(chan *witnessv1.Record, 1)
	isPosted := e.post(func() {
		g := e.findGroup(systemShard)
		record := newWitnessRecord(g.state.Membership)
		record.Term = g.dispatched.term
		record.Index = g.dispatched.index
		records <- record
	})
	if !isPosted {
		return nil
	}
	record := <-records
	record.ClusterId = e.node.config.Bootstrap.ClusterID
	record.Mac = e.node.config.Witnesses.computeMAC(record)
	return record
}

// getLatestRecord returns the record that governs a start of the system shard.
func (g *group) getLatestRecord(view *witnessView) *witnessv1.Record {
	return slices.MaxFunc([]*witnessv1.Record{newWitnessRecord(g.membership), view.latest}, witness.CompareRecords)
}

// isRefutedByWitnesses reports whether a witness knows of entries that a log ending at floor lacks.
func (g *group) isRefutedByWitnesses(floor entryID) bool {
	latest := g.engine.node.witnessView.Load().latest
	if g.index != systemShard || latest == nil {
		return false
	}
	return latest.Epoch > g.engine.epoch ||
		latest.Epoch == g.engine.epoch && floor.isBefore(entryID{latest.Term, latest.Index})
}

// describeWitnessWait returns "" if the witnesses show that this round's reports, which yield floor, cover all voters.
func (g *group) describeWitnessWait(floor entryID) string {
	if g.index != systemShard {
		return ""
	}
	if g.isRefutedByWitnesses(floor) {
		return oldDisksReason
	}
	view := g.engine.node.witnessView.Load()
	record := g.getLatestRecord(view)
	missingIDs := slices.DeleteFunc(slices.Clone(record.MemberIds), func(id uint64) bool {
		return g.rejoin.reports[id] != nil
	})
	isConfirmed := false
	for _, report := range g.rejoin.reports {
		isConfirmed = isConfirmed || report.IsConfirmedByOperator
	}
	switch {
	case len(missingIDs) > 0:
		return g.describeMissingReports(missingIDs)
	case len(record.WitnessNames) == 0 && g.engine.tickCount <= electionTicks:
		// The disks may be from before the first witness, or a new cluster's bootstrap file may be in use again.
		return "rejoining: waiting for other members and witnesses, if there are any, to connect"
	case !isConfirmed && !view.hasMajority(record.WitnessNames, nil):
		return "cannot prove yet that this disk is current: " + view.describeMissingMajority(record.WitnessNames)
	case !isConfirmed:
		return g.describeMissingLearners()
	}
	return ""
}

// describeMissingLearners returns "" unless all members may have been stopped, and one has not reported since.
// It may have been prepared with a new epoch, which would discard what the others acknowledge meanwhile.
func (g *group) describeMissingLearners() string {
	var names []string
	for _, member := range g.membership.Members {
		switch report := g.rejoin.reports[member.Id]; {
		case report != nil && !report.IsStarting:
			return ""
		case report == nil && isAwaitedAtColdStart(member):
			names = append(names, member.Name)
		}
	}
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("cannot prove yet that no restore is prepared: that needs an answer from %s; "+
		"start them, or run `fathom cluster confirm` if they will not return", strings.Join(names, " and "))
}

// isAwaitedAtColdStart returns false for nil. A member without metadata has never run.
func isAwaitedAtColdStart(member *shardv1.Member) bool {
	return !member.GetIsLeaving() && len(member.GetMetadata()) > 0
}
