package raftnode

// At each poll a node sends every peer a report, which echoes the time of that peer's last one. The echo passes through
// both event loops and the connections that carry appends, so its round trip is what a commit would take. A node that
// is lastingly much slower than most, or reaches fewer members than another, is impaired: it gives up its leaderships.

import (
	"slices"
	"time"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
)

const (
	// A node is slow if its commit delay exceeds slowDelayFactor times the median, plus slowDelayMargin.
	slowDelayFactor = 3
	slowDelayMargin = 40 * time.Millisecond
	// delaySmoothing is the number of polls over which delays are averaged.
	delaySmoothing = 8
	// maxDelaySample limits the effect of one pause on an average.
	maxDelaySample = time.Second
	// syncSampleLifetime is how long the duration of the last fsync stands for an idle disk.
	syncSampleLifetime = 10 * time.Second
	// minImpairedPolls outlasts the effect of one stall on the average, and the difference between the times at which
	// nodes notice a failure or a delay that affects all of them.
	minImpairedPolls = 10
	// impairmentHoldTime is how long a node receives no leader for balance after it was impaired.
	impairmentHoldTime = 5 * time.Second
)

// movingAverage is an exponentially weighted average of delays.
type movingAverage struct{ value time.Duration }

func (a *movingAverage) addSample(sample time.Duration) {
	a.value += (min(max(sample, 0), maxDelaySample) - a.value) / delaySmoothing
}

// peerHealth is what the reports of one peer show. Only the event loop uses it.
type peerHealth struct {
	// report is the last one, or nil.
	report      *shardv1.NodeReport
	receiptTime time.Time
	// echoTime is when a round trip was last completed.
	echoTime        time.Time
	impairedTime    time.Time
	unavailableTime time.Time
	roundTrip       movingAverage
	latestRoundTrip time.Duration
	// latestTransit is latestRoundTrip without the waits in both nodes' queues. queueDelay is the sum of those of report.
	latestTransit, queueDelay time.Duration
	// exclusionTime is when this node last began to ignore the peer as a leader. See excludeLaggingPeers.
	exclusionTime time.Time
	isExcluded    bool
	fragmentTime  time.Time
	loss          lossMeter
}

// nodeHealth is this node's own condition. Only the event loop uses it.
type nodeHealth struct {
	commitDelay     time.Duration
	responsiveCount int
	// outlierPollCount is the number of consecutive polls at which this node was slow or partly disconnected.
	outlierPollCount int
	// timelyTickCount is the number of consecutive ticks in which a majority of the members answered in time.
	timelyTickCount int
	// isLossy is set if this node loses packets to several peers, and reaches none without loss.
	isLossy    bool
	isImpaired bool
}

// getClock returns Unix microseconds that are monotonic during the engine's life.
func (e *engine) getClock(now time.Time) int64 {
	return e.startTime.UnixMicro() + now.Sub(e.startTime).Microseconds()
}

func (e *engine) isResponsive(p *peer, now time.Time) bool {
	return p != nil && p.stream != nil && now.Sub(p.health.echoTime) < e.node.config.ElectionTimeout
}

// excuseSilence keeps this node's own stall since the last poll from counting as the silence of its peers, whose reports
// may not have been read yet. A stall of peerTimeout has ended the connections.
func (e *engine) excuseSilence(now time.Time) {
	stall := now.Sub(e.pollTime) - e.node.config.ElectionTimeout/4
	if stall <= 0 || stall >= peerTimeout {
		return
	}
	for _, p := range e.peers {
		p.health.echoTime = p.health.echoTime.Add(min(stall, now.Sub(p.health.echoTime)))
	}
}

func (e *engine) handleReport(senderID uint64, report *shardv1.NodeReport, arrivalTime, now time.Time) {
	p := e.peers[senderID]
	if p == nil {
		return
	}
	health := &p.health
	health.queueDelay = time.Duration(report.SendQueueUs)*time.Microsecond + now.Sub(arrivalTime)
	echoAge := time.Duration(e.getClock(now)-report.EchoedTimeUs) * time.Microsecond
	e.confirmDistantFollower(senderID, echoAge)
	if report.EchoedTimeUs != 0 && report.EchoedTimeUs != health.report.GetEchoedTimeUs() {
		health.latestRoundTrip = min(max(echoAge-time.Duration(report.EchoDelayUs)*time.Microsecond, 0), peerTimeout)
		health.roundTrip.addSample(health.latestRoundTrip)
		health.latestTransit = max(0, health.latestRoundTrip-health.queueDelay-time.Duration(report.EchoQueueUs)*time.Microsecond)
		health.echoTime = now
	}
	if report.IsImpaired {
		health.impairedTime = now
	}
	health.report = report
	health.receiptTime = now
}

// addEcho makes outgoing echo the peer's last report, if there is one.
func (h *peerHealth) addEcho(outgoing *shardv1.NodeReport, now time.Time) {
	if h.report != nil {
		outgoing.EchoedTimeUs = h.report.SendTimeUs
		outgoing.EchoDelayUs = now.Sub(h.receiptTime).Microseconds()
		outgoing.EchoQueueUs = h.queueDelay.Microseconds()
	}
}

// exchangeReports judges this node, tells its peers, and publishes the resulting view.
func (e *engine) exchangeReports(now time.Time) {
	e.measureLoss(now)
	e.updateHealth(now)
	// A controller saves no write without the system shard.
	e.health.isImpaired = e.health.isImpaired || e.findGroup(systemShard).isStopped()
	e.updateLoad(now)
	ledShards, loadingShards := e.reportShards()
	failures := e.listOwnFailures()
	hasUnwritableCredentials := e.node.CheckCredentialsDirectory() != nil
	newReport := func() *shardv1.NodeReport {
		return &shardv1.NodeReport{
			SendTimeUs:      e.getClock(now),
			CommitDelayUs:   e.health.commitDelay.Microseconds(),
			ResponsiveCount: uint32(e.health.responsiveCount),
			IsImpaired:      e.health.isImpaired,
			StallUs:         e.load.stall.getReportedDelay(now).Microseconds(),
			TransitUs:       e.load.transit.getReportedDelay(now).Microseconds(),
			IsSlow:          e.load.isSlow(now),
			IsBusy:          e.load.isBusy(now),
			LedShards:       ledShards,
			LoadingShards:   loadingShards,
			Failures:        failures,

			HasUnwritableCredentials: hasUnwritableCredentials,
		}
	}
	for id, p := range e.peers {
		report := newReport()
		p.health.addEcho(report, now)
		e.send(id, peerMessage{envelope: &shardv1.Envelope{Payload: &shardv1.Envelope_NodeReport{NodeReport: report}}, reportTime: now})
	}
	e.publishView(newReport(), now)
}

func (e *engine) updateHealth(now time.Time) {
	health := &e.health
	var roundTrips []time.Duration
	var commitDelays []time.Duration
	highestCount := 0
	for _, p := range e.peers {
		if e.isResponsive(p, now) {
			roundTrips = append(roundTrips, p.health.roundTrip.value)
			commitDelays = append(commitDelays, time.Duration(p.health.report.CommitDelayUs)*time.Microsecond)
			highestCount = max(highestCount, int(p.health.report.ResponsiveCount))
		}
	}
	syncDelay := e.syncTimer.getDelay(now)
	health.commitDelay = getLowerMedian(roundTrips) + syncDelay
	health.responsiveCount = len(roundTrips)
	medianDelay := getLowerMedian(append(commitDelays, health.commitDelay))
	health.outlierPollCount++
	if health.responsiveCount >= highestCount && health.commitDelay <= slowDelayFactor*medianDelay+slowDelayMargin {
		health.outlierPollCount = 0
	}
	isImpaired := health.isLossy || health.outlierPollCount >= minImpairedPolls
	if isImpaired && !health.isImpaired {
		e.node.logger.Warn("this controller is slow or partly disconnected, and hands over the shards that it leads",
			"commit_delay", health.commitDelay.String(), "sync_delay", syncDelay.String(),
			"median_commit_delay", medianDelay.String(), "responsive_peer_count", health.responsiveCount,
			"loses_packets", health.isLossy)
	}
	health.isImpaired = isImpaired
}

// excludeLaggingPeers treats a peer whose echoes are an election timeout late, while those of a majority are timely,
// as silent for one election timeout. Its followers then replace it, which is quicker than waiting for a slow node to
// notice and to transfer its shards. Pre-vote keeps it as the leader unless a quorum agrees.
func (e *engine) excludeLaggingPeers(now time.Time) {
	timeout := e.node.config.ElectionTimeout
	getEchoAge := func(p *peer) time.Duration {
		return time.Duration(e.getClock(now)-p.health.report.GetEchoedTimeUs()) * time.Microsecond
	}
	timelyCount := 1
	for _, p := range e.peers {
		if getEchoAge(p) < timeout/2 {
			timelyCount++
		}
	}
	e.health.timelyTickCount++
	if timelyCount < getQuorumSize(len(e.peers)+1) {
		e.health.timelyTickCount = 0
	}
	for id, p := range e.peers {
		health := &p.health
		// Echoes that are queued behind bulk data show a busy link, which another leader would fill too.
		isLagging := health.report.GetEchoedTimeUs() != 0 && getEchoAge(p) > timeout &&
			now.Sub(health.fragmentTime) > timeout
		if isLagging && e.health.timelyTickCount > 2*pollTicks && now.Sub(health.exclusionTime) > impairmentHoldTime {
			health.exclusionTime = now
			health.impairedTime = now
			for g := range e.listGroups() {
				g.handlePeerLoss(id)
			}
		}
		health.isExcluded = isLagging && now.Sub(health.exclusionTime) < timeout
	}
}

// getLowerMedian sorts delays, and returns 0 if there are none.
func getLowerMedian(delays []time.Duration) time.Duration {
	if len(delays) == 0 {
		return 0
	}
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}
