package raftnode

import (
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

const (
	// minReadyDuration is how long a peer must be ready before it receives replicas.
	minReadyDuration = time.Second
	// minSettledDuration is how long it must be ready before load or stalls move leaders to it. A zone that returns is busy at first.
	minSettledDuration = 5 * time.Second
	// lossTimeout is the silence after which moves to a member are canceled.
	lossTimeout = 5 * time.Second
	// maxReliableDelay is the longest fsync of a member that a removal or a backup relies on.
	maxReliableDelay = time.Second
)

// clusterView is what the reports of one poll say about the whole cluster. It is immutable.
type clusterView struct {
	members map[uint64]memberView
	shards  []shardView
	// isSpread is set if a responsive member is busy, and all of those follow a placement that spreads the leaders.
	isSpread bool
}

type memberView struct {
	isConnected bool
	// hasReported is false for a member that has not run since this engine started, or that cannot follow placements.
	hasReported  bool
	isResponsive bool
	// isAvailable is set if the member is responsive and has been ready for minReadyDuration.
	isAvailable bool
	// isSettled is set if it has also been responsive and ready for minSettledDuration.
	isSettled  bool
	isImpaired bool
	isSlow     bool
	isLost     bool
	// isDiskStalled is set if the member's fsync takes longer than lossTimeout.
	isDiskStalled bool
	roundTrip     time.Duration
	commitDelay   time.Duration
	// ledCount is the number of shards that the member leads, or 0 if it is not responsive.
	ledCount int
	// loadingShards is that of the last report.
	loadingShards []uint32
	failures      []*shardv1.ShardFailure
	// hasUnwritableCredentials is set if Node.CheckCredentialsDirectory fails on the member.
	hasUnwritableCredentials bool
}

func (m memberView) isRunning() bool { return m.isResponsive && !m.isDiskStalled }

func (m memberView) canReceiveLoad() bool {
	return m.isAvailable && !m.isImpaired && !m.isSlow && m.isSettled
}

// isConfirmedBy is false if the member's later report has a reason to hand over its shards that m lacks.
func (m memberView) isConfirmedBy(report *shardv1.NodeReport) bool {
	return (m.isImpaired || !report.GetIsImpaired()) && (m.isSlow || !report.GetIsSlow())
}

type shardView struct {
	// leaderID is a member ID, or 0 if no responsive member leads the shard. report is then the last known one, or nil.
	leaderID   uint64
	report     *shardv1.ShardReport
	reportTime time.Time
}

// reportShards returns the shards that this node leads, and those of its replicas that are not serving or complete yet.
func (e *engine) reportShards() (led []*shardv1.ShardReport, loading []uint32) {
	for g := range e.listGroups() {
		if isCopying := e.node.config.IsCopying; !g.isServing() || isCopying != nil && isCopying(g.index) {
			loading = append(loading, uint32(g.index))
		}
		if !g.isLeader() {
			continue
		}
		report := &shardv1.ShardReport{
			Index:       uint32(g.index),
			Term:        g.hardState.GetTerm(),
			CommitIndex: g.hardState.GetCommit(),

			LogBytesPerSecond: uint64(g.logRate.perSecond),
		}
		// A recorded configuration proves that a quorum had entries. See hasHistory.
		if g.isServing() && !matchesConfiguration(g.placement, g.placement.Configuration) {
			report.Configuration = g.durableConfiguration
		}
		led = append(led, report)
	}
	return led, loading
}

func (e *engine) publishView(ownReport *shardv1.NodeReport, now time.Time) {
	view := &clusterView{members: make(map[uint64]memberView, len(e.peers)+1), shards: make([]shardView, len(e.groups))}
	for shardIndex, previous := range e.node.view.Load().shards {
		// During a transfer, neither the old leader's last report nor the new one's may name the shard.
		if now.Sub(previous.reportTime) > e.node.config.ElectionTimeout/2 {
			previous.leaderID = 0
		}
		view.shards[shardIndex] = previous
	}
	view.members[e.selfID] = memberView{
		isConnected:   true,
		hasReported:   true,
		isResponsive:  true,
		isAvailable:   e.isReady.Load(),
		isSettled:     true,
		isImpaired:    ownReport.IsImpaired,
		isSlow:        ownReport.IsSlow,
		isDiskStalled: reportsStalledDisk(ownReport),
		commitDelay:   e.health.commitDelay,
		loadingShards: ownReport.LoadingShards,
		failures:      ownReport.Failures,

		hasUnwritableCredentials: ownReport.HasUnwritableCredentials,
	}
	view.addLedShards(e.selfID, ownReport, now)
	isAnyBusy, canAllSpread := ownReport.IsBusy, ownReport.StallUs > 0
	for id, p := range e.peers {
		isResponsive := e.isResponsive(p, now)
		if !isResponsive || p.readyTime.IsZero() {
			p.health.unavailableTime = now
		}
		view.members[id] = memberView{
			isConnected:   p.stream != nil,
			hasReported:   p.health.report != nil,
			isDiskStalled: isResponsive && reportsStalledDisk(p.health.report),
			roundTrip:     p.health.latestRoundTrip,
			commitDelay:   time.Duration(p.health.report.GetCommitDelayUs()) * time.Microsecond,
			isResponsive:  isResponsive,
			isAvailable:   isResponsive && p.hasBeenReady(now),
			isSettled:     p.health.isSettled(now),
			isSlow:        p.health.report.GetIsSlow(),
			isImpaired:    now.Sub(p.health.impairedTime) < impairmentHoldTime,
			loadingShards: p.health.report.GetLoadingShards(),
			failures:      p.health.report.GetFailures(),
			isLost:        now.Sub(p.health.echoTime) > lossTimeout && now.Sub(e.startTime) > lossTimeout,

			hasUnwritableCredentials: isResponsive && p.health.report.GetHasUnwritableCredentials(),
		}
		if isResponsive {
			view.addLedShards(id, p.health.report, now)
			isAnyBusy, canAllSpread = isAnyBusy || p.health.report.IsBusy, canAllSpread && p.health.report.StallUs > 0
		}
	}
	view.isSpread = isAnyBusy && canAllSpread
	e.node.view.Store(view)
	for shardIndex, shard := range view.shards {
		if e.findGroup(shardIndex) == nil {
			e.node.replicas[shardIndex].setStatus(ReplicaStatus{
				Placement:   NotPlaced,
				WaitReason:  notPlacedReason,
				LeaderName:  findMemberByID(e.getMembership(), shard.leaderID).GetName(),
				Term:        shard.report.GetTerm(),
				CommitIndex: shard.report.GetCommitIndex(),
			})
		}
	}
}

func reportsStalledDisk(report *shardv1.NodeReport) bool {
	return report.GetCommitDelayUs() > lossTimeout.Microseconds()
}

func (v *clusterView) addLedShards(memberID uint64, report *shardv1.NodeReport, now time.Time) {
	member := v.members[memberID]
	member.ledCount = len(report.LedShards)
	v.members[memberID] = member
	for _, led := range report.LedShards {
		if int(led.Index) >= len(v.shards) {
			continue
		}
		if known := v.shards[led.Index]; known.leaderID == 0 || known.report.Term <= led.Term {
			v.shards[led.Index] = shardView{leaderID: memberID, report: led, reportTime: now}
		}
	}
}

func (h *peerHealth) isSettled(now time.Time) bool {
	return now.Sub(h.unavailableTime) >= minSettledDuration
}

func (p *peer) hasBeenReady(now time.Time) bool {
	return !p.readyTime.IsZero() && now.Sub(p.readyTime) >= minReadyDuration
}
