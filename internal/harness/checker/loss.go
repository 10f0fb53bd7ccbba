package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"fathom.example/fathom/internal/harness/history"
)

const (
	// maxTransitTime is how long a packet may be queued or held. Versions invoked within it are applicable.
	maxTransitTime = int64(time.Second)
	// transitionWindow is the distance from a path change within which a loss counts as a transition loss.
	transitionWindow = int64(100 * time.Millisecond)
	// maxSafeHop is the last hop at which a TTL of 64 cannot have expired: a VM and a route each decrement it.
	maxSafeHop = 30
)

// verifyLoss judges a packet that no VM received. deliveryIndex is its position in the deliveries.
func (f *flowVerifier) verifyLoss(send *history.Send, deliveryIndex int) {
	if send.Sender.IsOutside() {
		f.verifyInboundLoss(send, deliveryIndex)
		return
	}
	t := f.tenants[send.Sender.TenantID]
	senderSource := f.sources.findSource(send.Sender.Host)
	if t == nil {
		f.findings.addExemptions(ExemptUnknownState, 1)
		return
	}
	// The applicable versions start at the source host's report: no component may decide by an older one.
	senderReport, senderIsCurrent := f.findBindingReport(send.Sender.Host,
		senderSource.getReports(send.Sender.Host, t.id), send.Time, send.Time)
	q := f.buildQuestion(send, deliveryIndex)
	if openerPortID := f.findOpenerPort(t, send); openerPortID != 0 {
		q.isReply = true
		q.openerPortID = openerPortID
		q.opening = f.flow.reply
	}
	if len(t.balancers) > 0 && !send.Reply && send.Hop == 0 {
		f.selectLosingBackend(t, &q, send, senderReport.version)
	}
	f.judgeLoss(t, q, send, deliveryIndex, senderReport, senderIsCurrent)
}

// judgeLoss completes verifyLoss for the versions from that of senderReport.
func (f *flowVerifier) judgeLoss(t *tenant, q question, send *history.Send, deliveryIndex int, senderReport report, senderIsCurrent bool) {
	clockError := f.sources.findSource(send.Sender.Host).getClockError(send.Time)
	first := senderReport.version
	arrivalTime := send.Time + clockError
	if initial, found := f.findVerdict(t, &q, first, first, func(v verdict) bool { return v.receiver != nil }); found {
		arrivalTime += f.faults.getAddedDelay(send.Sender.Host, initial.receiver.host, send.Time)
	}
	last := max(first, t.getNewestVersion(arrivalTime+maxTransitTime))
	var receivers []*portState
	if _, denied := f.findVerdict(t, &q, first, last, func(v verdict) bool {
		receivers = append(receivers, v.receiver)
		return v.receiver == nil
	}); denied {
		if !send.Refused {
			f.findings.DeniedCount++
		}
		return
	}

	lost := lostPacket{
		Send:            send,
		tenant:          t,
		question:        q,
		receivers:       receivers,
		isSenderCurrent: senderIsCurrent,
		sendTime:        send.Time - clockError,
		arrivalTime:     arrivalTime,
		previous:        f.findNeighbor(send, deliveryIndex-1, -1),
		next:            f.findNeighbor(send, deliveryIndex, 1),
	}
	if f.hasConnectionEnded(&lost, q, first, last) {
		f.findings.DeniedCount++
		return
	}
	reason := f.findExemption(&lost)
	f.trace.Losses = append(f.trace.Losses, Loss{*send, receivers[0].host, reason})
	if reason != "" {
		f.findings.addExemptions(reason, 1)
	} else {
		f.addViolation(f.classifyLoss(&lost), send, func() string {
			outcome := "was lost"
			if send.Refused {
				outcome = "was refused by its host"
			}
			return fmt.Sprintf(
				"%s. The source host reported %s. %s. First later denial: %s. Previous: %s. Next: %s. Nearest faults: %s",
				outcome, senderReport, f.describeVerdicts(t, q, first, last), f.describeLaterDenial(&lost, q, last),
				describeNeighbor(lost.previous), describeNeighbor(lost.next), f.describeNearestFaults(&lost))
		})
	}
}

// lostPacket is an undelivered packet that every applicable version permits.
type lostPacket struct {
	*history.Send
	tenant   *tenant
	question question
	// receivers holds its destination in each applicable version.
	receivers []*portState
	// isSenderCurrent is false if the source host had lost its disk and not yet resynchronized.
	isSenderCurrent bool
	// sendTime and arrivalTime bound its transit, allowing for clock error and injected delay.
	sendTime, arrivalTime int64
	// previous and next are the nearest delivered packets of the same direction and hop, or nil.
	previous, next *history.Delivery
}

// findNeighbor returns the first delivery with the direction and hop of send, looking at a bounded
// number from index by step.
func (f *flowVerifier) findNeighbor(send *history.Send, index, step int) *history.Delivery {
	const maxDistance = 64
	for range maxDistance {
		if index < 0 || index >= len(f.trace.Deliveries) {
			break
		}
		if delivery := &f.trace.Deliveries[index]; delivery.Send.Reply == send.Reply && delivery.Send.Hop == send.Hop {
			return delivery
		}
		index += step
	}
	return nil
}

func describeNeighbor(delivery *history.Delivery) string {
	if delivery == nil {
		return "none"
	}
	return fmt.Sprintf("%d, sent at %s, %s", delivery.Send.Sequence, formatTime(delivery.Send.Time),
		describeDelivery(delivery))
}

// describeLaterDenial names the first version after last that denies q. It shows a packet that may have been held for
// longer than maxTransitTime, and then dropped correctly.
func (f *flowVerifier) describeLaterDenial(lost *lostPacket, q question, last uint64) string {
	t := lost.tenant
	denial, found := f.findVerdict(t, &q, last+1, uint64(len(t.commits)), func(v verdict) bool { return v.receiver == nil })
	if !found {
		return "none"
	}
	return fmt.Sprintf("version %d, invoked %.2f s after the send: %s", denial.from,
		time.Duration(t.commits[denial.from-1].earliestTime-lost.Time).Seconds(), denial.reason)
}

// describeNearestFaults lists the faults of the packet's hosts and of all servers that were closest to its
// send, in seconds from that. It shows an exemption that the loss has narrowly missed.
func (f *flowVerifier) describeNearestFaults(lost *lostPacket) string {
	const maxFaultCount = 5
	faults := slices.Concat(f.faults.gateways, f.faults.controlPlane)
	hosts := map[uint32]bool{lost.Sender.Host: true}
	for _, receiver := range lost.receivers {
		hosts[receiver.host] = true
	}
	for _, host := range slices.Sorted(maps.Keys(hosts)) {
		f.faults.hasHostFault(host, func(candidate *fault) bool {
			faults = append(faults, *candidate)
			faults[len(faults)-1].targets = []string{fmt.Sprint("host-", host)}
			return false
		})
	}
	getDistance := func(candidate fault) int64 {
		return max(0, candidate.startTime-lost.Time, lost.Time-candidate.endTime)
	}
	slices.SortFunc(faults, func(a, b fault) int {
		return cmp.Or(cmp.Compare(getDistance(a), getDistance(b)), cmp.Compare(b.startTime, a.startTime),
			slices.Compare(a.targets, b.targets))
	})
	var descriptions []string
	for _, nearest := range faults[:min(len(faults), maxFaultCount)] {
		description := fmt.Sprintf("%s of %s from %+.2f s",
			strings.ToLower(strings.TrimPrefix(nearest.kind.String(), "FAULT_KIND_")), strings.Join(nearest.targets, ", "),
			time.Duration(nearest.startTime-lost.Time).Seconds())
		if nearest.endTime < endless {
			description += fmt.Sprintf(" to %+.2f s", time.Duration(nearest.endTime-lost.Time).Seconds())
		}
		descriptions = append(descriptions, description)
	}
	return cmp.Or(strings.Join(descriptions, "; "), "none")
}

// involvesHost reports whether match is true for the source host or for a destination host.
func (p *lostPacket) involvesHost(match func(host uint32) bool) bool {
	return match(p.Sender.Host) ||
		slices.ContainsFunc(p.receivers, func(receiver *portState) bool { return match(receiver.host) })
}

// wasOnDirectPath reports whether the packets immediately before and after arrived directly at one VM,
// so that no gateway was involved. The reply to a delayed request is sent long after its neighbors in the sequence.
func (p *lostPacket) wasOnDirectPath() bool {
	if p.previous == nil || p.next == nil {
		return false
	}
	previousTime, nextTime := p.previous.Send.Time, p.next.Send.Time
	return p.previous.Path == history.PathDirect && p.next.Path == history.PathDirect &&
		p.previous.Receiver == p.next.Receiver &&
		max(previousTime, p.Time, nextTime)-min(previousTime, p.Time, nextTime) <= transitionWindow/10
}

// classifyLoss returns the most specific promise that the loss breaks.
func (f *flowVerifier) classifyLoss(lost *lostPacket) Promise {
	isNear := func(change pathChange) bool {
		return change.before-transitionWindow <= lost.Time && lost.Time <= change.after+transitionWindow
	}
	isAutonomous := func(host uint32) bool { return !f.faults.hasControlPlane(host, lost.sendTime, lost.arrivalTime) }
	switch {
	case slices.ContainsFunc(f.pathChanges[getDirection(lost.Send)], isNear):
		return PromiseTransition
	case lost.involvesHost(isAutonomous):
		return PromiseAutonomy
	default:
		return PromiseDelivery
	}
}
