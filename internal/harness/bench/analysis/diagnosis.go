package analysis

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/checker"
)

const (
	// maxListedCount bounds each list of examples in a Diagnosis. Each figure lists slowSampleCount finite samples.
	maxListedCount  = 20
	slowSampleCount = 5
	// The servers of a host are described from contextDuration before a sample or a packet.
	contextDuration = time.Second
	// A lost packet matches an expired one of its source port that arrived from arrivalTolerance before its send until
	// maxArrivalDelay after it.
	arrivalTolerance = 50 * time.Millisecond
	maxArrivalDelay  = 2 * time.Second
	// lateVersionLatency is the latency beyond which a host's version counts against its simulator.
	lateVersionLatency = time.Second
)

// Diagnosis explains the tail of a run. The verdict does not depend on it.
type Diagnosis struct {
	// SlowestSamples describes, by figure, the infinite samples and the slowest others.
	SlowestSamples map[string][]string `json:"slowest_samples"`
	// LostPackets describes the first losses without an exemption.
	LostPackets []string `json:"lost_packets"`
	// ExpiredPackets describes the packets that arrived last at gateways which then dropped them as expired.
	ExpiredPackets []string `json:"expired_packets"`
	// Simulators is ordered by SlowProbeCount, and Moves by Count, both descending.
	Simulators []SimulatorTail `json:"simulators"`
	Moves      []MoveCount     `json:"moves"`
}

// SimulatorTail shows what the hosts of one simulator contribute to the tail.
type SimulatorTail struct {
	Name    string `json:"name"`
	Machine string `json:"machine"`
	// SlowProbeCount counts the ends of the slowest 1% of each figure's probes.
	SlowProbeCount int `json:"slow_probe_count"`
	// LateVersionCount counts the sampled reports that took over 1 s. SlowestHost had the latency MaxVersion.
	LateVersionCount int                `json:"late_version_count"`
	MaxVersion       stats.Milliseconds `json:"max_version_ms"`
	SlowestHost      string             `json:"slowest_host"`
	// PendingHostCount counts the times that the answer of a wait named one of the hosts.
	PendingHostCount int `json:"pending_host_count"`
	MoveCount        int `json:"move_count"`
	// MaxSessionGap is the longest time from the end of a session until the next one had a slice.
	MaxSessionGap stats.Milliseconds `json:"max_session_gap_ms"`

	slowestHost    uint32
	slowestDueTime int64
	slowestLatency time.Duration
}

// MoveCount describes the hosts that left one frontend for one reason.
type MoveCount struct {
	Origin string `json:"origin"`
	Reason string `json:"reason"`
	Count  int    `json:"count"`
	// The times at which the first, the median and the last of them left count from the start of the measured period.
	FirstSeconds  float64 `json:"first_seconds"`
	MedianSeconds float64 `json:"median_seconds"`
	LastSeconds   float64 `json:"last_seconds"`
}

type probeSample struct {
	index   int
	latency time.Duration
}

// diagnoser collects a Diagnosis. The collector serializes its calls.
type diagnoser struct {
	*fleet
	// tails has one element per simulator, and a last one for unknown hosts.
	tails  []SimulatorTail
	losses []checker.Loss
	probes map[string][]probeSample
}

func newDiagnoser(run *record.Run) *diagnoser {
	d := &diagnoser{fleet: newFleet(run), probes: map[string][]probeSample{}}
	d.tails = make([]SimulatorTail, len(d.simulators)+1)
	return d
}

func (d *diagnoser) getTail(host uint32) *SimulatorTail {
	return &d.tails[(d.findSimulator(host)+len(d.tails))%len(d.tails)]
}

func (d *diagnoser) addVersion(version *checker.VersionLatencies) {
	for index, latency := range version.Latencies {
		tail := d.getTail(version.Hosts[index])
		if latency > lateVersionLatency {
			tail.LateVersionCount++
		}
		if latency > tail.slowestLatency {
			tail.slowestHost, tail.slowestDueTime, tail.slowestLatency = version.Hosts[index], version.DueTime, latency
		}
	}
}

func (d *diagnoser) addLoss(loss checker.Loss) {
	index, _ := slices.BinarySearchFunc(d.losses, loss, func(a, b checker.Loss) int { return cmp.Compare(a.Send.Time, b.Send.Time) })
	d.losses = slices.Insert(d.losses, index, loss)
	d.losses = d.losses[:min(len(d.losses), maxListedCount)]
}

// describePeriod describes hosts from contextDuration before startTime, until duration after it.
func (d *diagnoser) describePeriod(startTime int64, duration time.Duration, hosts ...uint32) (description string) {
	const maxDuration = 10 * time.Second
	for _, host := range hosts {
		description += "; " + d.describeHost(host, startTime-int64(contextDuration), startTime+int64(min(duration, maxDuration)))
	}
	return description
}

// buildDiagnosis takes one element of packets per probe.
func (d *diagnoser) buildDiagnosis(packets []probePackets) Diagnosis {
	d.sortEvents()
	diagnosis := Diagnosis{
		SlowestSamples: d.describeSlowestProbes(packets), LostPackets: d.describeLosses(),
		ExpiredPackets: d.describeLatestExpiredPackets(), Moves: d.countMoves(),
	}
	for index, simulator := range d.simulators {
		tail := d.tails[index]
		tail.Name, tail.Machine = simulator.Name, simulator.Address.Addr().String()
		if tail.MaxVersion = stats.ToMilliseconds(tail.slowestLatency); tail.slowestLatency != 0 {
			tail.SlowestHost = fmt.Sprintf("due at %.3f s%s", d.getSeconds(tail.slowestDueTime),
				d.describePeriod(tail.slowestDueTime, tail.slowestLatency, tail.slowestHost))
		}
		diagnosis.Simulators = append(diagnosis.Simulators, tail)
	}
	slices.SortStableFunc(diagnosis.Simulators, func(a, b SimulatorTail) int {
		return cmp.Or(cmp.Compare(b.SlowProbeCount, a.SlowProbeCount), cmp.Compare(b.MaxVersion, a.MaxVersion))
	})
	return diagnosis
}

// describeSlowestProbes also sets SimulatorTail.SlowProbeCount.
func (d *diagnoser) describeSlowestProbes(packets []probePackets) map[string][]string {
	descriptions := map[string][]string{}
	for figure, samples := range d.probes {
		slices.SortStableFunc(samples, func(a, b probeSample) int { return cmp.Compare(b.latency, a.latency) })
		var finiteCount int
		for rank, sample := range samples {
			probe := d.run.Probes[sample.index]
			for _, host := range probe.Hosts {
				if rank*100 < len(samples) {
					d.getTail(host).SlowProbeCount++
				}
			}
			if sample.latency != stats.Infinite {
				finiteCount++
			}
			if finiteCount == 0 && rank < maxListedCount || finiteCount > 0 && finiteCount <= slowSampleCount {
				descriptions[figure] = append(descriptions[figure], fmt.Sprintf("%s ms: %s%s", stats.ToMilliseconds(sample.latency),
					describeProbe(probe, packets[sample.index], d.run.StartTime),
					d.describePeriod(probe.DueTime, sample.latency, probe.Hosts[:]...)))
			}
		}
	}
	return descriptions
}

func (d *diagnoser) describeLosses() (descriptions []string) {
	for _, loss := range d.losses {
		send := loss.Send
		description := fmt.Sprintf("packet %d of flow %d, sent at %.3f s by port %d%s", send.Sequence, send.FlowID,
			d.getSeconds(send.Time), send.Sender.PortID, d.describePeriod(send.Time, maxArrivalDelay, send.Sender.Host, loss.DestinationHost))
		for _, expired := range d.run.ExpiredPackets {
			delay := time.Duration(expired.ArrivalTime - send.Time)
			if expired.SourcePortID == send.Sender.PortID && delay >= -arrivalTolerance && delay <= maxArrivalDelay {
				description += "; a packet of that port " + d.describeExpiry(expired)
				break
			}
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func (d *diagnoser) describeExpiry(expired record.ExpiredPacket) string {
	return fmt.Sprintf("expired in %s, where it had arrived from %s at %.3f s (hop count %d, returned: %t)", expired.Gateway,
		d.getSenderName(expired.Sender), d.getSeconds(expired.ArrivalTime), expired.HopCount, expired.IsReturned)
}

func (d *diagnoser) describeLatestExpiredPackets() (descriptions []string) {
	packets := slices.SortedFunc(slices.Values(d.run.ExpiredPackets), func(a, b record.ExpiredPacket) int {
		return cmp.Compare(b.ArrivalTime, a.ArrivalTime)
	})
	for _, expired := range packets[:min(len(packets), maxListedCount)] {
		descriptions = append(descriptions, fmt.Sprintf("a packet of port %d %s", expired.SourcePortID, d.describeExpiry(expired)))
	}
	return descriptions
}

// countMoves also sets SimulatorTail.MoveCount and MaxSessionGap.
func (d *diagnoser) countMoves() (counts []MoveCount) {
	timesByCause := map[[2]string][]int64{}
	for _, move := range d.listMoves() {
		cause := [2]string{move.origin, move.reason}
		timesByCause[cause] = append(timesByCause[cause], move.endTime)
		var gap time.Duration // The end of the recording may have interrupted a move.
		if move.resumeTime != 0 {
			gap = time.Duration(move.resumeTime - move.endTime)
		} else if move.endTime < d.run.StartTime+int64(d.run.Duration) {
			gap = stats.Infinite
		}
		tail := d.getTail(move.host)
		tail.MoveCount++
		tail.MaxSessionGap = max(tail.MaxSessionGap, stats.ToMilliseconds(gap))
	}
	for cause, times := range timesByCause {
		slices.Sort(times)
		counts = append(counts, MoveCount{
			Origin: cause[0], Reason: cause[1], Count: len(times), FirstSeconds: d.getSeconds(times[0]),
			MedianSeconds: d.getSeconds(times[len(times)/2]), LastSeconds: d.getSeconds(times[len(times)-1]),
		})
	}
	slices.SortFunc(counts, func(a, b MoveCount) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Reason, b.Reason))
	})
	return counts
}
