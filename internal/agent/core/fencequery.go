package core

import (
	"net/netip"
	"slices"

	"fathom.example/fathom/internal/network/geneve"
)

// fenceQueries is the state of a host's questions to the gateways whether it is fenced.
type fenceQueries struct {
	sentAt Time
	// repeatAt is the time of the next query of a host that is reported as fenced. Gateways send such a host no packet
	// that would start one, but a restore can undo its fence.
	repeatAt Time
	// lastTargetIndex is the pool index of the inactive gateway that was queried last.
	lastTargetIndex int
	// answerEpoch is the latest epoch of an answer since a current frontend was heard.
	answerEpoch uint64
	// reporter is the gateway that reported the fence. It decides all of the host's packets, because another may lack that.
	reporter netip.AddrPort
	// codec seals the answer that a ControlFenceQuery carries.
	codec geneve.Codec
}

// getLatestEpoch returns the latest epoch of which the host knows. A fence of an earlier one may have been undone.
func (ps *pathSelector) getLatestEpoch() uint64 { return max(ps.epoch, ps.fenceQueries.answerEpoch) }

// queryFenceIfDue is called for a packet from a gateway.
func (ps *pathSelector) queryFenceIfDue(now Time, output Output) {
	if now >= ps.gateways.currentUntil && now-ps.fenceQueries.sentAt >= geneve.FenceQueryInterval {
		ps.queryFence(now, output)
	}
}

// selectDecidingGateway is selectGateway, unless a gateway has reported the host's fence.
func (ps *pathSelector) selectDecidingGateway(flowHash uint32) *gateway {
	if ps.isReportedFenced {
		if reporter := ps.gateways.findGateway(ps.fenceQueries.reporter); reporter != nil {
			return reporter
		}
	}
	return ps.gateways.selectGateway(flowHash)
}

// queryFence asks the active gateways and one other whether the host is fenced, if no current frontend would say so. It is
// called once per flow report interval while the host has direct rules.
func (ps *pathSelector) queryFence(now Time, output Output) {
	s := &ps.gateways
	if now < s.currentUntil || ps.config.HostID == 0 || ps.keyRing == nil {
		return
	}
	ps.fenceQueries.sentAt = now
	if ps.isReportedFenced {
		ps.fenceQueries.repeatAt = now + geneve.FenceQueryInterval
	}
	// The time starts at the Unix time, so it is a nonce across restarts too.
	message := geneve.FenceMessage{HostID: ps.config.HostID, Epoch: ps.epoch, Nonce: uint64(now)}
	for _, index := range ps.selectFenceQueryTargets() {
		target := &s.pool[index]
		query := geneve.Header{Control: geneve.ControlFenceQuery}
		query.SetFenceMessage(message)
		// The subpath varies, so that a failed one only delays the answer.
		query.SubpathIndex = uint8(mixToken(makeRequestToken(now, target.address)) % uint32(target.liveness.subpathCount))
		var body []byte
		if s.mayHaveRetiredKeys() {
			answer := query
			answer.Control, answer.Flags, answer.ReplyPort = geneve.ControlFenceAnswer, geneve.FlagReturned, target.address.Port()
			answer.SetFenceMessage(geneve.FenceMessage{HostID: message.HostID, Epoch: ps.getLatestEpoch(), Nonce: message.Nonce})
			body = make([]byte, geneve.HeaderLength)
			ps.fenceQueries.codec.Seal(ps.keyRing, &answer, body)
		}
		ps.sendDatagram(target.address, &query, body, output)
	}
}

// selectFenceQueryTargets returns the pool indexes of the active gateways, which may all have lost their feeds, and of the
// next inactive one in turn.
func (ps *pathSelector) selectFenceQueryTargets() []int {
	s, queries := &ps.gateways, &ps.fenceQueries
	for range s.pool {
		queries.lastTargetIndex = (queries.lastTargetIndex + 1) % len(s.pool)
		if !slices.Contains(s.active, queries.lastTargetIndex) {
			return append(slices.Clone(s.active), queries.lastTargetIndex)
		}
	}
	return s.active
}

// mayHaveRetiredKeys reports whether authenticated probes have failed, and no gateway answers them.
func (s *gatewaySelector) mayHaveRetiredKeys() bool {
	return s.isDegraded && !slices.ContainsFunc(s.pool, func(candidate gateway) bool { return candidate.state == gatewayUp })
}

// receiveFenceAnswer leaves every packet of a fenced host to the gateways. It removes no port, because any holder of the
// packet key can send the answer, and anyone who has read a query can send its body.
//
// The latest epoch wins. Within an epoch a fence is permanent, so a gateway that knows none there is only behind.
func (ps *pathSelector) receiveFenceAnswer(now Time, source netip.AddrPort, header *geneve.Header) {
	answer, queries := header.GetFenceMessage(), &ps.fenceQueries
	isTrusted := header.Flags&geneve.FlagReturned == 0 || ps.gateways.mayHaveRetiredKeys()
	isRecent := Time(answer.Nonce) <= queries.sentAt && Time(answer.Nonce) >= now-maxAnswerAge
	switch {
	case !isTrusted || !isRecent || now < ps.gateways.currentUntil || answer.HostID != ps.config.HostID:
	case header.Control == geneve.ControlFenceAnswer && answer.Epoch >= ps.getLatestEpoch():
		ps.isReportedFenced, queries.answerEpoch, queries.reporter = true, answer.Epoch, source
		queries.repeatAt = queries.sentAt + geneve.FenceQueryInterval
	case header.Control == geneve.ControlNoFenceAnswer && answer.Epoch > queries.answerEpoch:
		ps.isReportedFenced, queries.answerEpoch = false, answer.Epoch
	}
}
