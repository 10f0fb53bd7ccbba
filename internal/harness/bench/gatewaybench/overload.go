package gatewaybench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/geneve"
)

// victimPacketsPerMillisecond is far below the fair share of the second tenant.
const victimPacketsPerMillisecond = 5

// reportOverload floods each forwarder from the largest tenant, and counts what another tenant loses.
func (s *session) reportOverload(ctx context.Context) error {
	flows := s.lightFlows
	floodTenantID := s.fleet.tenants[0].id
	victim := flows[slices.IndexFunc(flows, func(f flow) bool { return f.tenantID != floodTenantID })]
	flows = slices.DeleteFunc(slices.Clone(flows), func(f flow) bool {
		return f.tenantID != floodTenantID || f.sinkPort == victim.sinkPort
	})
	printHeader(
		s.Output, "Flooding threads", "Forwarder", "Offered kpackets/s", "Forwarded kpackets/s",
		"Other tenant's loss per 10,000",
	)
	for _, threadCount := range s.FloodThreadCounts {
		results := make([]struct{ offered, forwarded, loss samples }, len(s.forwarders))
		for range s.RunCount {
			for index, forwarder := range s.forwarders {
				flood := &load{forwarderProcess: forwarder, traffic: Cases[0], flows: flows, floodThreadCount: threadCount}
				err := flood.run(ctx, func() error {
					start := time.Now()
					result := &results[index]
					loss, err := s.measureLoss(ctx, &victim, forwarder)
					milliseconds := time.Since(start).Seconds() * 1e3
					result.offered = append(result.offered, float64(flood.sentCount.Load())/milliseconds)
					result.forwarded = append(result.forwarded, float64(flood.receivedCount.Load())/milliseconds)
					result.loss = append(result.loss, loss*1e4)
					return err
				})
				if err = errors.Join(err, s.hosts.drainSinks(ctx)); err != nil {
					return fmt.Errorf("%s under overload: %w", forwarder.name, err)
				}
			}
		}
		for index, result := range results {
			printRow(
				s.Output, fmt.Sprint(threadCount), s.forwarders[index].name, result.offered.String(),
				result.forwarded.String(), result.loss.String(),
			)
		}
	}
	return nil
}

// measureLoss sends the victim's packets for the duration of a run, and returns the share that has
// not arrived after as long again.
func (s *session) measureLoss(ctx context.Context, victim *flow, forwarder *forwarderProcess) (float64, error) {
	p := s.hosts.newProber()
	var sentCount, receivedCount int
	for start := time.Now(); time.Since(start) < 2*s.Duration; {
		for elapsed := min(time.Since(start), s.Duration); sentCount <= int(elapsed.Milliseconds())*victimPacketsPerMillisecond; sentCount++ {
			victim.writeDatagram(
				&p.codec, p.ring,
				p.writer.Allocate(p.sources[0], forwarder.address, geneve.HeaderLength+smallPacketLength),
			)
			p.writer.Flush()
		}
		count, err := discardDatagrams(p.reader, p.sinksByPort[victim.sinkPort])
		if err = errors.Join(err, notify.Sleep(ctx, time.Millisecond)); err != nil {
			return 0, err
		}
		receivedCount += count
	}
	return 1 - float64(receivedCount)/float64(sentCount), nil
}
