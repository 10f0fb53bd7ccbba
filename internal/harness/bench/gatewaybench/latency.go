package gatewaybench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/underlay"
)

// latencyProbeInterval is long enough for an idle forwarder to go to sleep.
const latencyProbeInterval = 200 * time.Microsecond

// latencySamples has an element per run in each field, in microseconds.
type latencySamples struct{ medians, tails, maximums samples }

func (s *session) reportLatency(ctx context.Context) error {
	results := make([]latencySamples, len(s.forwarders))
	for range s.RunCount {
		for index, forwarder := range s.forwarders {
			if err := errors.Join(s.measureLatency(forwarder, s.lightFlows, &results[index]), ctx.Err()); err != nil {
				return fmt.Errorf("%s: %w", forwarder.name, err)
			}
		}
	}
	printHeader(s.Output, "Forwarder", "Added latency p50, µs", "p99, µs", "Maximum, µs")
	for index, result := range results {
		printRow(s.Output, s.forwarders[index].name, result.medians.String(), result.tails.String(), result.maximums.String())
	}
	return nil
}

// measureLatency adds one sample to result.
func (s *session) measureLatency(forwarder *forwarderProcess, flows []flow, result *latencySamples) error {
	return runInNamespace(s.hosts.hostNamespace, func() error {
		delays, err := s.hosts.measureAddedDelays(flows, forwarder.address, s.Duration)
		if err == nil {
			result.medians = append(result.medians, delays[len(delays)/2].Seconds()*1e6)
			result.tails = append(result.tails, delays[len(delays)*99/100].Seconds()*1e6)
			result.maximums = append(result.maximums, delays[len(delays)-1].Seconds()*1e6)
		}
		return err
	})
}

// prober sends one packet at a time.
type prober struct {
	*hosts
	codec  geneve.Codec
	reader *underlay.Reader
	writer *underlay.Writer
}

func (h *hosts) newProber() *prober {
	return &prober{hosts: h, reader: underlay.NewReader(1), writer: underlay.NewWriter()}
}

// measureDelay returns the time from sending a packet of chosen to target until its sink has it, or false after timeout.
func (p *prober) measureDelay(chosen *flow, target netip.AddrPort, timeout time.Duration) (time.Duration, bool, error) {
	chosen.writeDatagram(&p.codec, p.ring, p.writer.Allocate(p.sources[0], target, geneve.HeaderLength+smallPacketLength))
	start := time.Now()
	p.writer.Flush()
	for time.Since(start) < timeout {
		if datagrams, _, err := p.reader.Read(p.sinksByPort[chosen.sinkPort]); err != nil || len(datagrams) > 0 {
			return time.Since(start), true, err
		}
	}
	return 0, false, nil
}

// measureAddedDelays returns, in ascending order, by how much target delays packets of random flows
// beyond the median time of a packet sent straight to its sink.
func (h *hosts) measureAddedDelays(
	flows []flow, target netip.AddrPort, duration time.Duration,
) (delays []time.Duration, err error) {
	if err := pinGoroutine(h.cpus[0]); err != nil {
		return nil, err
	}
	var directDelays []time.Duration
	p := h.newProber()
	end := time.Now().Add(duration)
	for len(delays) == 0 || time.Now().Before(end) {
		chosen := &flows[rand.N(len(flows))]
		nextProbeAt := time.Now().Add(latencyProbeInterval)
		directDelay, _, directError := p.measureDelay(chosen, h.sinksByPort[chosen.sinkPort].Address(), lossTimeout)
		delay, isReceived, err := p.measureDelay(chosen, target, lossTimeout)
		if err != nil || directError != nil || !isReceived {
			return nil, errors.Join(errors.New("a latency probe was lost"), err, directError)
		}
		delays = append(delays, delay)
		directDelays = append(directDelays, directDelay)
		for time.Now().Before(nextProbeAt) { // Sleeping would add this thread's wake-up to the next sample.
		}
	}
	slices.Sort(delays)
	slices.Sort(directDelays)
	for index := range delays {
		delays[index] -= directDelays[len(directDelays)/2]
	}
	return delays, nil
}
