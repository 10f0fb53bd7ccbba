package checker

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"sort"
	"strings"

	"fathom.example/fathom/internal/harness/history"
)

// maxDescribedVerdicts bounds the verdicts that the description of a violation lists.
const maxDescribedVerdicts = 4

// flowVerifier judges the packets of one flow.
type flowVerifier struct {
	*checker
	trace    *FlowTrace
	flow     *flowDefinition
	findings *tally
	// detections is nil until a gateway fault that the control plane cannot announce loses a packet.
	detections map[detectionKey]*detection
	// firstQuestions and verdicts cache the answers to each question, ordered by version. Most flows have only two.
	firstQuestions [2]struct {
		question question
		verdicts []verdict
	}
	verdicts map[question]*[]verdict
	// pathChanges holds the path changes of requests and of replies.
	pathChanges [2][]pathChange
	// pinChanges is ordered by time, and empty unless a load balancer has answered the flow.
	pinChanges []pinChange
	// violations holds the first violation of each promise, and their number.
	violations [PromiseAutonomy + 1]flowViolation
}

type flowViolation struct {
	count    int64
	time     int64
	describe func() string
}

// pathChange spans the send times of two consecutively delivered packets that took different paths.
type pathChange struct{ before, after int64 }

func getDirection(send *history.Send) int {
	if send.Reply {
		return 1
	}
	return 0
}

// verifyFlow judges the sorted packets in trace, and fills in its other fields.
func (c *checker) verifyFlow(flowID uint64, trace *FlowTrace, findings *tally) {
	verifier := &flowVerifier{
		checker: c, trace: trace, flow: c.flows[flowID], findings: findings, verdicts: map[question]*[]verdict{},
	}
	findings.FlowCount++
	findings.DeliveryCount += int64(len(trace.Deliveries))
	verifier.countPathChanges()
	verifier.countReordering()
	if verifier.flow == nil {
		findings.addExemptions(exemptNotRecorded, int64(len(trace.Deliveries)))
		for index := range trace.Deliveries {
			verifier.verifyIsolation(&trace.Deliveries[index])
		}
	} else {
		trace.Flow = verifier.flow.Flow
		trace.TenantID = c.portTenants[verifier.flow.PortId]
		if c.sockets != nil {
			verifier.retainMappings()
		}
		if holder := c.findHolder(verifier.flow.destination, verifier.flow.StartTime); holder != nil && trace.TenantID == 0 {
			trace.TenantID = holder.id
		}
		verifier.verifyBalancing()
		verifier.matchPackets()
		verifier.retainRequests()
	}
	for promise, first := range verifier.violations {
		if first.count > 0 {
			findings.violationCounts[promise] += first.count - 1
			findings.addViolation(Promise(promise), first.time, func() string {
				return fmt.Sprintf("%s (%d such packets among the flow's %d)", first.describe(), first.count,
					len(trace.Sends))
			})
		}
	}
	trace.Sends = slices.DeleteFunc(trace.Sends, func(send history.Send) bool { return send.Refused })
	findings.SendCount += int64(len(trace.Sends))
}

func (f *flowVerifier) addViolation(promise Promise, send *history.Send, describe func() string) {
	violation := &f.violations[promise]
	violation.count++
	if violation.count == 1 {
		violation.time = send.Time
		violation.describe = func() string { return f.describePacket(send) + " " + describe() }
	}
}

// verifyIsolation checks the tenants of both VMs, as the simulator knew them and
// as the API history has them. It reports whether they are the same.
func (f *flowVerifier) verifyIsolation(delivery *history.Delivery) bool {
	sender := delivery.Send.Sender
	receiver := delivery.Receiver
	if sender.IsOutside() || receiver.IsOutside() {
		return f.verifyPublicAddress(delivery)
	}
	senderTenantID := cmp.Or(f.portTenants[sender.PortID], sender.TenantID)
	receiverTenantID := cmp.Or(f.portTenants[receiver.PortID], receiver.TenantID)
	if senderTenantID == receiverTenantID && sender.TenantID == receiver.TenantID {
		return true
	}
	f.addViolation(PromiseIsolation, &delivery.Send, func() string {
		return fmt.Sprintf("%s, a VM of tenant %d (%d in the API history); the sender's tenant in the API history is %d",
			describeDelivery(delivery), receiver.TenantID, receiverTenantID, senderTenantID)
	})
	return false
}

func (f *flowVerifier) countPathChanges() {
	var previous [2]*history.Delivery
	for index := range f.trace.Deliveries {
		delivery := &f.trace.Deliveries[index]
		direction := getDirection(&delivery.Send)
		last := previous[direction]
		if delivery.Send.Hop > 0 || (last != nil && last.Send.Sequence == delivery.Send.Sequence) {
			continue
		}
		// Consecutive packets of a scan belong to different destinations.
		if last != nil && last.Path != delivery.Path && (f.flow == nil || f.flow.DestinationCount <= 1) {
			f.pathChanges[direction] = append(f.pathChanges[direction], pathChange{last.Send.Time, delivery.Send.Time})
		}
		previous[direction] = delivery
	}
	f.trace.PathChangeCount = len(f.pathChanges[0])
	f.findings.PathChangeCount += int64(len(f.pathChanges[0]) + len(f.pathChanges[1]))
}

func (f *flowVerifier) countReordering() {
	// earliest holds, per direction, the first delivered among the packets that were sent later.
	var earliest [2]*history.Delivery
	for index := len(f.trace.Deliveries) - 1; index >= 0; index-- {
		delivery := &f.trace.Deliveries[index]
		isDuplicate := index > 0 && compareSends(&f.trace.Deliveries[index-1].Send, &delivery.Send) == 0
		if delivery.Send.Hop > 0 || isDuplicate {
			continue
		}
		later := &earliest[getDirection(&delivery.Send)]
		if *later == nil || delivery.Time <= (*later).Time {
			*later = delivery
		} else if (*later).Receiver == delivery.Receiver && (*later).Send.Time >= delivery.Send.Time {
			f.findings.ReorderedCount++
		}
	}
}

// matchPackets joins sends and deliveries, and judges each delivery and each send that has none.
func (f *flowVerifier) matchPackets() {
	sends := f.trace.Sends
	deliveries := f.trace.Deliveries
	sendIndex := 0
	for index := range deliveries {
		delivery := &deliveries[index]
		for ; sendIndex < len(sends) && compareSends(&sends[sendIndex], &delivery.Send) < 0; sendIndex++ {
			f.verifyLoss(&sends[sendIndex], index)
		}
		if sendIndex < len(sends) && compareSends(&sends[sendIndex], &delivery.Send) == 0 {
			if _, isForeign := f.findForeignSource(delivery); isForeign {
				f.verifyLoss(&sends[sendIndex], index) // A guest discards it.
			}
			sendIndex++
		} else if index > 0 && compareSends(&deliveries[index-1].Send, &delivery.Send) == 0 {
			f.findings.DuplicateCount++
		}
		f.verifyDelivery(delivery, index)
	}
	for ; sendIndex < len(sends); sendIndex++ {
		f.verifyLoss(&sends[sendIndex], len(deliveries))
	}
}

// findForeignSource returns the source address of a reply, and whether that is another one than its request was sent to.
func (f *flowVerifier) findForeignSource(delivery *history.Delivery) (source netip.Addr, isForeign bool) {
	if f.flow == nil || delivery.ReplySource == [16]byte{} {
		return netip.Addr{}, false
	}
	source = netip.AddrFrom16(delivery.ReplySource).Unmap()
	return source, source != history.GetDestination(f.flow.destination, f.flow.DestinationCount, delivery.Send.Sequence)
}

// buildQuestion returns the question for send, whose position in the deliveries is deliveryIndex.
func (f *flowVerifier) buildQuestion(send *history.Send, deliveryIndex int) (q question) {
	if f.holdings != nil {
		defer f.adaptQuestion(&q, send)
	}
	flow := f.flow
	q = question{
		senderPortID: send.Sender.PortID,
		senderHost:   send.Sender.Host,
		service:      flow.request,
		source:       flow.source,
		destination:  history.GetDestination(flow.destination, flow.DestinationCount, send.Sequence),
	}
	if !send.Reply {
		return q
	}
	q.source, q.destination = q.destination, q.source
	q.service = flow.reply
	q.opening = flow.request
	// The opener is the port from which the sender received the request.
	q.isReply = send.Hop == 0
	q.openerPortID = flow.PortId
	for index := deliveryIndex - 1; index >= 0 && f.trace.Deliveries[index].Send.Sequence == send.Sequence; index-- {
		if request := &f.trace.Deliveries[index]; !request.Send.Reply && request.Receiver == send.Sender {
			q.isReply = true
			q.openerPortID = request.Send.Sender.PortID
		}
	}
	return q
}

// getVerdicts returns the cached answers to q.
func (f *flowVerifier) getVerdicts(q *question) *[]verdict {
	for index := range f.firstQuestions {
		if entry := &f.firstQuestions[index]; entry.verdicts == nil || entry.question == *q {
			entry.question = *q
			return &entry.verdicts
		}
	}
	if f.verdicts[*q] == nil {
		f.verdicts[*q] = new([]verdict)
	}
	return f.verdicts[*q]
}

// findVerdict returns the verdict of q at the first version from first to last for which match is true.
func (f *flowVerifier) findVerdict(
	t *tenant, q *question, first, last uint64, match func(verdict) bool,
) (verdict, bool) {
	q.tenantID = t.id
	cache := f.getVerdicts(q)
	for version := first; version <= last; {
		index := sort.Search(len(*cache), func(i int) bool { return (*cache)[i].from > version })
		if index == 0 || !(*cache)[index-1].contains(version) {
			*cache = slices.Insert(*cache, index, t.decide(q, version))
			index++
		}
		current := (*cache)[index-1]
		if match(current) {
			return current, true
		}
		version = current.to
	}
	return verdict{}, false
}

// verifyDelivery checks that some version at or above the reports of both hosts delivers the packet to that VM.
func (f *flowVerifier) verifyDelivery(delivery *history.Delivery, index int) {
	send := &delivery.Send
	receiver := delivery.Receiver
	if !f.verifyIsolation(delivery) || !f.verifyFences(delivery) {
		return
	}
	senderSource := f.sources.findSource(send.Sender.Host)
	receiverSource := f.sources.findSource(receiver.Host)
	latestTime := delivery.Time + receiverSource.getClockError(delivery.Time)
	t := f.tenants[cmp.Or(receiver.TenantID, send.Sender.TenantID)]
	if t == nil {
		f.findings.addExemptions(ExemptUnknownState, 1)
		return
	}
	q := f.buildQuestion(send, index)
	if source, isForeign := f.findForeignSource(delivery); isForeign {
		q.source = source
	}
	if len(t.balancers) > 0 {
		q.backendPortID = receiver.PortID
		f.recordHoldingBackend(t, delivery)
	}
	if send.Sender.IsOutside() && delivery.Time-send.Time > maxTransitTime/2 {
		f.recordHoldingHost(t, &q, send)
	}
	if f.canBeTakenForReply(t, delivery) {
		q.isReply = true
		q.isGuess = f.flow.Handshake && !f.flow.hasOppositeHandshake
		q.opening = f.flow.reply
	}
	isDelivery := func(v verdict) bool {
		if receiver.IsOutside() {
			return f.isDeliveredOutside(v, &q, delivery)
		}
		return v.receiver != nil && v.receiver.id == receiver.PortID && v.receiver.host == receiver.Host
	}
	// No valid report is above the newest version, so what that version delivers needs no search of the reports.
	last := t.getNewestVersion(latestTime)
	if _, permitted := f.findVerdict(t, &q, last, last, isDelivery); permitted {
		return
	}
	senderReport, senderIsCurrent := f.findBindingReport(send.Sender.Host,
		senderSource.getReports(send.Sender.Host, t.id), send.Time, send.Time)
	receiverReport, receiverIsCurrent := f.findBindingReport(receiver.Host,
		receiverSource.getReports(receiver.Host, t.id),
		send.Time-senderSource.getRelativeError(receiverSource, send.Time), latestTime)
	var inForce report
	if senderIsCurrent && receiverIsCurrent {
		inForce = t.versionsInForce.findLastBefore(send.Time - senderSource.getClockError(send.Time))
	}
	first := max(senderReport.version, receiverReport.version, inForce.version, 1)
	_, permitted := f.findVerdict(t, &q, first, last, isDelivery)
	switch {
	case permitted:
	case t.unknownTime <= latestTime:
		f.findings.addExemptions(ExemptUnknownState, 1)
	default:
		f.addViolation(PromiseEnforcement, send, func() string {
			return fmt.Sprintf("%s. The source host reported %s, the destination host %s, WaitForVersion %s. %s",
				describeDelivery(delivery), senderReport, receiverReport, inForce, f.describeVerdicts(t, q, first, last))
		})
	}
}

func (r report) String() string {
	if r.version == 0 {
		return "no version"
	}
	return fmt.Sprintf("version %d at %s", r.version, formatTime(r.time))
}

func (f *flowVerifier) describePacket(send *history.Send) string {
	kind := "request"
	definition := "not recorded"
	if send.Reply {
		kind = "reply"
	}
	if flow := f.flow; flow != nil {
		definition = fmt.Sprintf("protocol %d, %s port %d to %s port %d, %.4g packets/s", flow.request.protocol,
			flow.source, flow.reply.port,
			history.GetDestination(flow.destination, flow.DestinationCount, send.Sequence), flow.request.port,
			flow.PacketsPerSecond)
	}
	return fmt.Sprintf("tenant %d, flow %d (%s): %s %d, hop %d, sent at %s by %s,",
		send.Sender.TenantID, send.FlowID, definition, kind, send.Sequence, send.Hop, formatTime(send.Time),
		describeEndpoint(send.Sender))
}

func describeEndpoint(endpoint history.Endpoint) string {
	switch {
	case endpoint.Host == history.OutsideHost:
		return "the outside"
	case endpoint.IsOutside():
		return fmt.Sprintf("socket %d of the outside through gateway-%d", endpoint.PortID, endpoint.Host-history.OutsideHost)
	}
	return fmt.Sprintf("port %d on host-%d", endpoint.PortID, endpoint.Host)
}

func describeDelivery(delivery *history.Delivery) string {
	return fmt.Sprintf("was delivered (%s) at %s to %s", delivery.Path, formatTime(delivery.Time), describeEndpoint(delivery.Receiver))
}

// describeVerdicts lists the distinct verdicts of q in the versions from first to last.
func (f *flowVerifier) describeVerdicts(t *tenant, q question, first, last uint64) string {
	var lines []string
	var previous string
	f.findVerdict(t, &q, first, last, func(v verdict) bool {
		outcome := v.reason
		if v.receiver != nil {
			outcome = "to " + describeEndpoint(history.Endpoint{PortID: v.receiver.id, Host: v.receiver.host})
		} else if v.rule != nil {
			outcome += fmt.Sprintf(" by rule %q", v.rule.name)
		}
		if version := max(v.from, first); outcome != previous {
			lines = append(lines,
				fmt.Sprintf("from %d (acknowledged at %s): %s", version, formatTime(t.commits[version-1].returnTime),
					outcome))
		}
		previous = outcome
		return len(lines) == maxDescribedVerdicts
	})
	return fmt.Sprintf("Versions %d to %d: %s", first, last, strings.Join(lines, "; "))
}
