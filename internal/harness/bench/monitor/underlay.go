package monitor

import (
	"context"
	"maps"
	"math"
	"net/netip"
	"slices"
	"sync"
	"time"

	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
	"fathom.example/fathom/internal/harness/udpprobe"
)

// FetchUnderlay summarizes the UDP probes that machines sent from warmup before origin until duration after it. It
// returns nil if none has any.
func FetchUnderlay(
	ctx context.Context, machines []netip.Addr, origin time.Time, warmup, duration time.Duration,
) *record.Underlay {
	var mutex sync.Mutex
	var all []stats.Sample
	byMachine := map[netip.Addr][]stats.Sample{}
	underlay := &record.Underlay{}
	var fetchers sync.WaitGroup
	for _, machine := range machines {
		fetchers.Go(func() {
			address := netip.AddrPortFrom(machine, udpprobe.Port)
			probes, fetchTime, err := udpprobe.Fetch(ctx, address, time.Since(origin)+warmup+time.Second)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				underlay.UnansweredMachineCount++
			}
			for _, probe := range probes {
				sample := stats.Sample{Due: fetchTime.Sub(origin) - probe.Age, Latency: probe.RoundTrip}
				all = append(all, sample)
				byMachine[machine] = append(byMachine[machine], sample)
				byMachine[probe.Peer] = append(byMachine[probe.Peer], sample)
			}
		})
	}
	fetchers.Wait()
	if len(all) == 0 {
		return nil
	}
	underlay.UnderlayFigures = summarizeProbes(all, warmup, duration)
	for _, machine := range slices.SortedFunc(maps.Keys(byMachine), netip.Addr.Compare) {
		figures := summarizeProbes(byMachine[machine], warmup, duration)
		figures.Machine = machine.String()
		underlay.Machines = append(underlay.Machines, figures)
	}
	return underlay
}

// summarizeProbes takes samples in which a lost probe has the latency 0.
func summarizeProbes(samples []stats.Sample, warmup, duration time.Duration) (figures record.UnderlayFigures) {
	var answered stats.Series
	lossesBySecond := map[int]int{}
	for _, sample := range stats.NewSeries(samples).SelectPeriod(-warmup, duration) {
		if sample.Latency != 0 {
			answered = append(answered, sample)
			continue
		}
		figures.LostCount++
		second := int(math.Floor(sample.Due.Seconds()))
		lossesBySecond[second]++
		if lossesBySecond[second] > figures.WorstSecondLostCount {
			figures.WorstSecond = second
			figures.WorstSecondLostCount = lossesBySecond[second]
		}
	}
	figures.RoundTrip = answered.Summarize(-warmup, duration)
	return figures
}
