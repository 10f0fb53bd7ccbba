package gatewaybench

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"fathom.example/fathom/internal/network/geneve"
)

// pacedPacketsPerSecond is the share of one of six gateways in the reference workload.
const pacedPacketsPerSecond = 37_000

type pacedSamples struct {
	latencySamples
	cpuPercents samples
}

// reportPaced measures CPU time and latency while evenly spaced packets of many senders arrive far below
// capacity. The wake-ups then cost as much as the packets.
func (s *session) reportPaced(ctx context.Context) error {
	// The load and the latency probes use different sinks.
	var flowsByParity [2][]flow
	for _, listed := range s.lightFlows {
		flowsByParity[listed.sinkPort%2] = append(flowsByParity[listed.sinkPort%2], listed)
	}
	results := make([]pacedSamples, len(s.forwarders))
	for range s.RunCount {
		for index, forwarder := range s.forwarders {
			result := &results[index]
			before, beforeError := forwarder.readUsage()
			var group errgroup.Group
			group.Go(func() error { return s.sendPaced(forwarder, flowsByParity[0]) })
			err := errors.Join(s.measureLatency(forwarder, flowsByParity[1], &result.latencySamples), group.Wait())
			after, afterError := forwarder.readUsage()
			if err := errors.Join(err, beforeError, afterError, s.hosts.drainSinks(ctx)); err != nil {
				return fmt.Errorf("%s: %w", forwarder.name, err)
			}
			cpuSeconds := after.userSeconds + after.kernelSeconds - before.userSeconds - before.kernelSeconds
			result.cpuPercents = append(result.cpuPercents, 100*cpuSeconds/s.Duration.Seconds())
		}
	}
	printHeader(s.Output, "Forwarder at 37,000 packets/s", "% of a core", "Added latency p50, µs", "p99, µs")
	for index, result := range results {
		printRow(s.Output, s.forwarders[index].name,
			result.cpuPercents.String(), result.medians.String(), result.tails.String())
	}
	return nil
}

// sendPaced sends from every sink in turn, for the duration of a run.
func (s *session) sendPaced(forwarder *forwarderProcess, flows []flow) error {
	if err := pinGoroutine(s.hosts.cpus[len(s.hosts.cpus)-1]); err != nil {
		return err
	}
	p := s.hosts.newProber()
	startedAt := time.Now()
	for sentCount := 0; time.Since(startedAt) < s.Duration; {
		if float64(sentCount) < time.Since(startedAt).Seconds()*pacedPacketsPerSecond {
			sender := p.sinks[sentCount%len(p.sinks)]
			datagram := p.writer.Allocate(sender, forwarder.address, geneve.HeaderLength+smallPacketLength)
			flows[rand.N(len(flows))].writeDatagram(&p.codec, p.ring, datagram)
			p.writer.Flush()
			sentCount++
		}
	}
	return nil
}
