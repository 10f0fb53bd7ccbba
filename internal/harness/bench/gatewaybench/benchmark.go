// Package gatewaybench measures gateway processes beside a bare forwarder and Open vSwitch: start time,
// memory, added latency and packets per second. docs/benchmark.md describes the method.
package gatewaybench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/gateway/gatewaytest"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// minPortCount and maxPortCount are the limits of Config.PortCount.
	minPortCount = 1000
	maxPortCount = 20_000_000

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
	// TableNames has elements of ListTableNames; empty means all that the link supports.
	TableNames []string
	// UseVeth replaces loopback by a veth pair that carries each packet as a frame of its own.
	UseVeth bool
	// UseSegmentationOffload lets the gateways' veth device take a run of packets at once, as a network
	// card with that offload does.
	UseSegmentationOffload bool
	// UseXDP makes the only gateway use AF_XDP on the veth pair.
	UseXDP bool
	// IncludeOVS adds the userspace datapath of Open vSwitch as a forwarder.
	IncludeOVS bool
	// FloodThreadCounts has the number of flooding threads of each overload measurement.
	FloodThreadCounts []int
	RunCount          int
	Duration          time.Duration
	Seed              uint64
	// Output receives the tables.
	Output io.Writer
}

var tableReporters = map[string]func(*session, context.Context) error{
	"changes": (*session).reportChanges, "latency": (*session).reportLatency,
	"overload": (*session).reportOverload, "throughput": (*session).reportThroughput,
	"paced": (*session).reportPaced,
}

// ListTableNames returns the names of the measurements.
func ListTableNames() []string { return slices.Sorted(maps.Keys(tableReporters)) }

// validate checks the fields, sets the default TableNames, and returns the cases of CaseNames.
func (c *Config) validate(cpuCount int) (cases []Case, err error) {
	supportedTables := ListTableNames()
	if c.UseVeth {
		supportedTables = []string{"throughput"}
	} else if len(c.Programs) > 1 {
		// Several gateways would apply the changes on the same CPUs.
		supportedTables = slices.DeleteFunc(supportedTables, func(name string) bool { return name == "changes" })
	}
	if len(c.TableNames) == 0 {
		c.TableNames = supportedTables
	}
	switch {
	case c.PortCount < minPortCount || c.PortCount > maxPortCount:
		return nil, fmt.Errorf("ports %d: expected %d to %d", c.PortCount, minPortCount, maxPortCount)
	case c.CoreCount < 1 || c.CoreCount >= cpuCount:
		return nil, fmt.Errorf("cores %d: expected at least 1, and fewer than the %d available CPUs", c.CoreCount, cpuCount)
	case slices.ContainsFunc(c.TableNames, func(name string) bool { return !slices.Contains(supportedTables, name) }):
		return nil, fmt.Errorf(
			"tables %v: expected some of %v with veth %t and %d binaries", c.TableNames, supportedTables, c.UseVeth,
			len(c.Programs),
		)
	case c.UseSegmentationOffload && !c.UseVeth:
		return nil, errors.New("segmentation-offload without veth: loopback always has it")
	case c.UseXDP && (!c.UseVeth || len(c.Programs) > 1):
		return nil, fmt.Errorf("xdp with veth %t and %d binaries: expected veth and 1 binary", c.UseVeth, len(c.Programs))
	case c.IncludeOVS && (!c.UseVeth || c.CoreCount > 1):
		return nil, fmt.Errorf("ovs with veth %t and cores %d: expected veth and 1 core", c.UseVeth, c.CoreCount)
	case slices.ContainsFunc(c.FloodThreadCounts, func(count int) bool { return count < 1 }):
		return nil, fmt.Errorf("flood-threads %v: expected positive numbers", c.FloodThreadCounts)
	case c.RunCount < 1:
		return nil, fmt.Errorf("runs %d: expected at least 1", c.RunCount)
	case c.Duration <= 0:
		return nil, fmt.Errorf("duration %s: expected a positive duration", c.Duration)
	}
	cases = make([]Case, len(c.CaseNames))
	for index, name := range c.CaseNames {
		cases[index], err = findCase(name)
		if err != nil {
			return nil, err
		}
	}
	return cases, nil
}

// session is one Run.
type session struct {
	Config
	cases      []Case
	hosts      *hosts
	fleet      *fleet
	controller *gatewaytest.Controller
	// lightFlows are the flows of Cases[0].
	lightFlows []flow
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
	hostCPUs := cpus[:len(cpus)-config.CoreCount]
	if err := pinProcess(hostCPUs); err != nil {
		return err
	}
	s := &session{Config: config, cases: cases, forwarderCPUs: cpus[len(hostCPUs):]}
	s.hosts, err = newHosts(hostCPUs, config.UseVeth)
	if err != nil {
		return err
	}
	defer s.hosts.close()
	if config.UseSegmentationOffload {
		if err := s.hosts.runScript(s.hosts.forwarderNamespace, "ethtool -K $DEVICE tx-udp-segmentation on"); err != nil {
			return err
		}
	}
	s.fleet = buildFleet(rand.New(rand.NewPCG(config.Seed, 0)), config.PortCount, s.hosts.listSinkAddresses())
	for _, traffic := range cases {
		if traffic.RuleCount > 0 {
			s.fleet.getShapedTenant(traffic)
		}
	}
	s.lightFlows = s.fleet.createFlows(Cases[0])
	if err := runInNamespace(s.hosts.forwarderNamespace, func() (err error) {
		s.controller, err = gatewaytest.NewController(s.fleet.Network)
		return err
	}); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "fathom-bench-datapath-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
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

	if err := s.startForwarders(ctx, directory); err != nil {
		return err
	}
	if config.IncludeOVS {
		peer, err := startOVS(ctx, directory, hostCPUs, s.forwarderCPUs[0])
		if err != nil {
			return fmt.Errorf("start Open vSwitch: %w", err)
		}
		s.forwarders = append(s.forwarders, peer)
	}
	for _, name := range config.TableNames {
		if err := tableReporters[name](s, ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) startForwarders(ctx context.Context, directory string) error {
	printHeader(s.Output, "Forwarder", "Start, s", "Resident, MB", "Peak resident, MB")
	if err := s.addForwarder(ctx, "bare", s.BareCommand); err != nil {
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
		arguments := []string{
			program, "gateway",
			"--credentials", filepath.Join(directory, name),
			"--controllers", s.controller.ListAddresses()[0],
			"--log-level", "warn",
		}
		if s.UseXDP {
			arguments = append(arguments, "--xdp-interface", s.hosts.deviceName)
		}
		if err := s.addForwarder(ctx, program, arguments); err != nil {
			return err
		}
	}
	return nil
}

// addForwarder starts a process, waits until it forwards a packet, and prints its row.
func (s *session) addForwarder(ctx context.Context, name string, arguments []string) error {
	forwarder, err := startForwarder(ctx, s.hosts, name, arguments, s.forwarderCPUs)
	if err != nil {
		return err
	}
	s.forwarders = append(s.forwarders, forwarder)
	if err := forwarder.waitUntilForwarding(ctx, &s.lightFlows[0]); err != nil {
		return err
	}
	startDuration := time.Since(forwarder.startedAt)
	// Probes that were queued during the start arrive meanwhile, and the process returns unused memory.
	err = errors.Join(notify.Sleep(ctx, s.Duration), s.hosts.drainSinks(ctx))
	used, usageError := forwarder.readUsage()
	printRow(
		s.Output, name, fmt.Sprintf("%.2f", startDuration.Seconds()), fmt.Sprint(used.residentBytes/1e6),
		fmt.Sprint(used.peakResidentBytes/1e6),
	)
	return errors.Join(err, usageError)
}
