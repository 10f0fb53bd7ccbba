// Package benchmark measures gateway processes beside a bare forwarder on loopback: start time,
// memory, added latency and packets per second. docs/gateway.md describes the method.
package benchmark

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"fathom.example/fathom/internal/auth"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/notify"
)

const (
	// MinPortCount and MaxPortCount are the limits of Config.PortCount.
	MinPortCount, MaxPortCount = 1000, 20_000_000

	startTimeout       = time.Minute
	startProbeInterval = 10 * time.Millisecond
	warmUpDuration     = 200 * time.Millisecond
)

// Config configures Run.
type Config struct {
	// Programs are fathom binaries; each is measured as a gateway.
	Programs []string
	// BareCommand runs RunBareForwarder. It gets the flags --underlay-address and --workers.
	BareCommand []string
	CaseNames   []string
	PortCount   int
	// CoreCount is the number of CPUs and workers of each forwarder.
	CoreCount int
	// ChangeRate is the number of changes per second that gateways apply while they forward.
	ChangeRate int
	// FloodThreadCounts has the number of flooding threads of each overload measurement.
	FloodThreadCounts []int
	RunCount          int
	Duration          time.Duration
	Seed              uint64
	// Output receives the tables.
	Output io.Writer
}

func (c *Config) validate(cpuCount int) (cases []Case, err error) {
	switch {
	case c.PortCount < MinPortCount || c.PortCount > MaxPortCount:
		return nil, fmt.Errorf("ports %d: expected %d to %d", c.PortCount, MinPortCount, MaxPortCount)
	case c.CoreCount < 1 || c.CoreCount >= cpuCount:
		return nil, fmt.Errorf("cores %d: expected at least 1, and fewer than the %d available CPUs", c.CoreCount, cpuCount)
	case c.ChangeRate < 0:
		return nil, fmt.Errorf("change-rate %d: expected 0 or more", c.ChangeRate)
	case slices.ContainsFunc(c.FloodThreadCounts, func(count int) bool { return count < 1 }):
		return nil, fmt.Errorf("flood-threads %v: expected positive numbers", c.FloodThreadCounts)
	case c.RunCount < 1:
		return nil, fmt.Errorf("runs %d: expected at least 1", c.RunCount)
	case c.Duration <= 0:
		return nil, fmt.Errorf("duration %s: expected a positive duration", c.Duration)
	}
	cases = make([]Case, len(c.CaseNames))
	for index, name := range c.CaseNames {
		if cases[index], err = findCase(name); err != nil {
			return nil, err
		}
	}
	return cases, nil
}

// session is one Run.
type session struct {
	Config
	hosts      *hosts
	fleet      *fleet
	controller *gatewaytest.Controller
	// forwarders has the bare forwarder first.
	forwarders    []*forwarderProcess
	forwarderCPUs []int
}

// Run measures every forwarder in every case, in alternating runs.
func Run(ctx context.Context, config Config) error {
	cpus, err := listAllowedCPUs()
	if err != nil {
		return err
	}
	cases, err := config.validate(len(cpus))
	if err != nil {
		return err
	}
	s := &session{Config: config, forwarderCPUs: cpus[len(cpus)-config.CoreCount:]}
	if s.hosts, err = newHosts(cpus[:len(cpus)-config.CoreCount]); err != nil {
		return err
	}
	defer s.hosts.close()
	s.fleet = buildFleet(rand.New(rand.NewPCG(config.Seed, 0)), config.PortCount, s.hosts.listSinkAddresses())
	if s.controller, err = gatewaytest.NewController(s.fleet.Network); err != nil {
		return err
	}
	var serving sync.WaitGroup
	defer serving.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	serving.Go(func() { cancel(s.controller.Run(ctx)) })
	defer func() {
		for _, forwarder := range s.forwarders {
			forwarder.stop()
		}
	}()

	flows := s.fleet.createFlows(Cases[0])
	if err := s.startForwarders(ctx, &flows[0]); err != nil {
		return err
	}
	if err := s.reportLatency(flows); err != nil {
		return err
	}
	if err := s.reportThroughput(ctx, cases); err != nil {
		return err
	}
	return s.reportOverload(ctx, flows)
}

func (s *session) startForwarders(ctx context.Context, probe *flow) error {
	directory, err := os.MkdirTemp("", "fathom-bench-datapath-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	printHeader(s.Output, "Forwarder", "Start, s", "Resident, MB", "Peak resident, MB")
	if err := s.addForwarder(ctx, "bare", s.BareCommand, probe); err != nil {
		return err
	}
	for index, program := range s.Programs {
		name := fmt.Sprintf("gateway-%d", index+1)
		credentials, err := s.controller.Authority.IssueCredentials(auth.RoleGateway, name)
		if err != nil {
			return err
		}
		if err := credentials.Save(filepath.Join(directory, name)); err != nil {
			return err
		}
		arguments := []string{program, "gateway", "--credentials", filepath.Join(directory, name), "--controllers", s.controller.ListAddresses()[0], "--log-level", "warn"}
		if err := s.addForwarder(ctx, program, arguments, probe); err != nil {
			return err
		}
	}
	return nil
}

// addForwarder starts a process, waits until it forwards a packet of probe, and prints its row.
func (s *session) addForwarder(ctx context.Context, name string, arguments []string, probe *flow) error {
	forwarder, err := startForwarder(ctx, name, arguments, s.forwarderCPUs)
	if err != nil {
		return err
	}
	s.forwarders = append(s.forwarders, forwarder)
	prober := s.hosts.newProber()
	for isReady := false; !isReady; {
		if _, isReady, err = prober.measureDelay(probe, forwarder.address, startProbeInterval); err != nil {
			return err
		}
		if _, err := forwarder.readUsage(); err != nil {
			return err
		}
		if time.Since(forwarder.startedAt) > startTimeout {
			return fmt.Errorf("%s forwarded nothing within %s", name, startTimeout)
		}
	}
	startDuration := time.Since(forwarder.startedAt)
	// Probes that were queued during the start arrive meanwhile, and the process returns unused memory.
	err = errors.Join(notify.Sleep(ctx, s.Duration), s.hosts.drainSinks(ctx))
	used, usageError := forwarder.readUsage()
	printRow(s.Output, name, fmt.Sprintf("%.2f", startDuration.Seconds()), fmt.Sprint(used.residentBytes/1e6), fmt.Sprint(used.peakResidentBytes/1e6))
	return errors.Join(err, usageError)
}

func (s *session) reportLatency(flows []flow) error {
	medians, tails := make([]samples, len(s.forwarders)), make([]samples, len(s.forwarders))
	for range s.RunCount {
		for index, forwarder := range s.forwarders {
			var pinned errgroup.Group
			pinned.Go(func() error {
				delays, err := s.hosts.measureAddedDelays(flows, forwarder.address, s.Duration/2)
				if err == nil {
					medians[index] = append(medians[index], delays[len(delays)/2].Seconds()*1e6)
					tails[index] = append(tails[index], delays[len(delays)*99/100].Seconds()*1e6)
				}
				return err
			})
			if err := pinned.Wait(); err != nil {
				return fmt.Errorf("%s: %w", forwarder.name, err)
			}
		}
	}
	printHeader(s.Output, "Forwarder", "Added latency p50, µs", "Added latency p99, µs")
	for index, forwarder := range s.forwarders {
		printRow(s.Output, forwarder.name, medians[index].String(), tails[index].String())
	}
	return nil
}

// throughputSamples has an element per run in each field.
type throughputSamples struct {
	// rates and cpuRates are thousands of packets per second of wall time and of CPU time.
	rates, cpuRates, userNanoseconds, kernelNanoseconds samples
}

func (s *session) reportThroughput(ctx context.Context, cases []Case) error {
	printHeader(s.Output, "Case", "Forwarder", "kpackets/s", "kpackets per CPU second", "% of bare", "User ns", "Kernel ns")
	for _, traffic := range cases {
		flows, results := s.fleet.createFlows(traffic), make([]throughputSamples, len(s.forwarders))
		for range s.RunCount {
			for index, forwarder := range s.forwarders {
				traffic := &load{hosts: s.hosts, traffic: traffic, flows: flows, target: forwarder.address, workerCount: s.CoreCount}
				err := traffic.run(ctx, func() error { return s.measureThroughput(ctx, forwarder, traffic, &results[index]) })
				if err != nil {
					return fmt.Errorf("%s in case %s: %w", forwarder.name, traffic.traffic.Name, err)
				}
			}
		}
		for index, result := range results {
			percentages := slices.Clone(result.cpuRates)
			for run := range percentages {
				percentages[run] *= 100 / results[0].cpuRates[run]
			}
			printRow(s.Output, traffic.Name, s.forwarders[index].name, result.rates.String(), result.cpuRates.String(), percentages.String(),
				fmt.Sprintf("%.0f", result.userNanoseconds.getMedian()), fmt.Sprintf("%.0f", result.kernelNanoseconds.getMedian()))
		}
	}
	return nil
}

func (s *session) measureThroughput(ctx context.Context, forwarder *forwarderProcess, traffic *load, result *throughputSamples) error {
	var changing sync.WaitGroup
	defer changing.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if s.ChangeRate > 0 && forwarder != s.forwarders[0] {
		changing.Go(func() { s.fleet.commitChanges(ctx, s.ChangeRate) })
	}
	warmUpError := notify.Sleep(ctx, warmUpDuration)
	before, beforeError := forwarder.readUsage()
	start, startCount := time.Now(), traffic.receivedCount.Load()
	sleepError := notify.Sleep(ctx, s.Duration)
	after, afterError := forwarder.readUsage()
	seconds, count := time.Since(start).Seconds(), float64(traffic.receivedCount.Load()-startCount)

	userSeconds, kernelSeconds := after.userSeconds-before.userSeconds, after.kernelSeconds-before.kernelSeconds
	result.rates = append(result.rates, count/seconds/1e3)
	result.cpuRates = append(result.cpuRates, count/(userSeconds+kernelSeconds)/1e3)
	result.userNanoseconds = append(result.userNanoseconds, userSeconds*1e9/count)
	result.kernelNanoseconds = append(result.kernelNanoseconds, kernelSeconds*1e9/count)
	return errors.Join(warmUpError, beforeError, sleepError, afterError)
}
