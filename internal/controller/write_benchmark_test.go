package controller_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

var (
	benchmarkScale       = flag.Float64("scale", 1, "share of 200,000 hosts, 60,000 tenants and 2,000,000 ports")
	benchmarkControllers = flag.Int("controllers", 5, "number of controllers")
	benchmarkDuration    = flag.Duration("duration", 10*time.Second, "duration of each write load")
)

// fleet is a loaded cluster of controllers only, and a subscriber of its feed.
type fleet struct {
	*testCluster
	hostCount, tenantCount int
	feedTimes              feedTimes
	nextPort               atomic.Int64
}

// BenchmarkController measures the controllers alone. Run it with -benchtime 1x,
// and in a network namespace of its own for an exact count of TCP segments.
func BenchmarkController(b *testing.B) {
	f := &fleet{hostCount: int(200_000 * *benchmarkScale), tenantCount: int(60_000 * *benchmarkScale)}
	f.testCluster = startSizedCluster(b, devcluster.Size{Controllers: *benchmarkControllers, Frontends: 1, Gateways: 1})
	require.NoError(b, f.Kill("frontend-1", "gateway-1"))
	b.Logf("metrics of controller-1: %s", f.Processes[0].MetricsAddress)
	b.Run("Load", func(b *testing.B) {
		f.measureCPU(b, func() int { return f.loadState(b) })
		f.subscribe(b)
		for _, load := range []writeLoad{
			{name: "5000PerSecond", rate: 5000},
			{name: "Batches", rate: 5000, batchesPerSecond: 10},
			{name: "10000PerSecondInOneTenant", rate: 10_000, isOneTenant: true},
			{name: "19000PerSecondInOneTenant", rate: 19_000, isOneTenant: true},
			{name: "50000PerSecond", rate: 50_000},
			{name: "100000PerSecond", rate: 100_000},
			{name: "200000PerSecond", rate: 200_000},
			{name: "5000PerSecondUnary", rate: 5000, isUnary: true},
			{name: "Flood", rate: 5000, floodWriterCount: 64},
			{name: "Kill", rate: 5000, fail: f.Kill, recover: f.Start},
			{name: "KillAt50000PerSecond", rate: 50_000, fail: f.Kill, recover: f.Start},
			{name: "Pause", rate: 5000, fail: f.Pause, recover: f.Resume},
			{name: "Stalls", rate: 5000, hasStalls: true},
		} {
			b.Run(load.name, func(b *testing.B) { f.measureCPU(b, func() int { return f.runLoad(b, load) }) })
		}
		b.Run("Restart", f.measureRestart)
	})
}

// measureRestart kills all controllers, and reports the time from their start until every shard has saved a write.
func (f *fleet) measureRestart(b *testing.B) {
	names := f.ListNames(inventory.Controller)
	require.NoError(b, f.Kill(names...))
	startTime := time.Now()
	require.NoError(b, f.Start(names...))
	for tenant := range min(f.tenantCount, 64) {
		f.mustWrite(b, formatTenantName(tenant), f.newRandomPortCreation())
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(time.Since(startTime).Seconds(), "s")
}

// countSegments returns the TCP segments sent in this network namespace.
func countSegments(b *testing.B) float64 {
	process, err := procfs.Self()
	require.NoError(b, err)
	counters, err := process.Snmp()
	require.NoError(b, err)
	return *counters.OutSegs
}

// measureCPU reports the CPU time for each of the operations that run counts, and the largest controller's memory.
func (f *fleet) measureCPU(b *testing.B, run func() (operationCount int)) {
	readUsage := func() (seconds map[int]float64, maxResident int) {
		seconds = map[int]float64{}
		pids := []int{os.Getpid()}
		for _, name := range f.ListNames(inventory.Controller) {
			_, pid := f.GetState(name)
			pids = append(pids, pid)
		}
		for index, pid := range pids {
			process, err := procfs.NewProc(pid)
			require.NoError(b, err)
			stat, err := process.Stat()
			require.NoError(b, err)
			seconds[pid] = stat.CPUTime()
			if index > 0 {
				maxResident = max(maxResident, stat.ResidentMemory())
			}
		}
		return seconds, maxResident
	}
	before, _ := readUsage()
	segmentCount := countSegments(b)
	operationCount := float64(run())
	b.ReportMetric((countSegments(b)-segmentCount)/operationCount, "segments/op")
	after, maxResident := readUsage()
	var controllerSeconds float64
	for pid, seconds := range after {
		if pid != os.Getpid() {
			controllerSeconds += seconds - before[pid]
		}
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(1e6*controllerSeconds/operationCount, "controllers-cpu-µs/op")
	b.ReportMetric(1e6*(after[os.Getpid()]-before[os.Getpid()])/operationCount, "client-cpu-µs/op")
	b.ReportMetric(float64(maxResident>>20), "resident-MiB")
}

func formatTenantName(index int) string { return fmt.Sprintf("tenant-%d", index) }

func (f *fleet) newRandomPortCreation() *fathomv1.Operation {
	return newPortCreation(formatPortName(int(f.nextPort.Add(1))), fmt.Sprintf("host-%d", rand.IntN(f.hostCount)))
}

// writeUntilAdmitted repeats a write while a rate limit refuses it.
func (c *testCluster) writeUntilAdmitted(b *testing.B, tenant string, operations ...*fathomv1.Operation) error {
	for {
		_, err := c.client.Write(b.Context(), newWrite(tenant, operations...))
		if connect.CodeOf(err) != connect.CodeResourceExhausted || errors.Is(err, client.ErrRefused) ||
			!errors.Is(err, client.ErrNotSaved) {
			return err
		}
	}
}

// loadState enrolls the hosts and creates ten ports for each. Tenant sizes follow a power law.
func (f *fleet) loadState(b *testing.B) (portCount int) {
	_, publicKey, err := auth.GenerateKey()
	require.NoError(b, err)
	startTime := time.Now()
	var group errgroup.Group
	group.SetLimit(*benchmarkControllers)
	for first := 0; first < f.hostCount; first += 1000 {
		group.Go(func() error {
			request := &fathomv1.EnrollHostsRequest{}
			for index := first; index < min(first+1000, f.hostCount); index++ {
				address := netip.AddrPortFrom(
					netip.AddrFrom4([4]byte{127, byte(index >> 16), byte(index >> 8), byte(index)}), 6081,
				)
				request.Hosts = append(request.Hosts, &fathomv1.HostEnrollment{
					Name:            fmt.Sprintf("host-%d", index),
					UnderlayAddress: address.String(),
					PublicKey:       publicKey,
				})
			}
			return getError(f.client.EnrollHosts(b.Context(), request))
		})
	}
	require.NoError(b, group.Wait())
	enrolledTime := time.Now()
	group.SetLimit(256)
	for tenant := range f.tenantCount {
		size := int(40_000**benchmarkScale)/(tenant+1) + 26
		portCount += size
		group.Go(func() error {
			operations := []*fathomv1.Operation{newTenantCreation("10.0.0.0/12")}
			for range size {
				operations = append(operations, f.newRandomPortCreation())
			}
			for batch := range slices.Chunk(operations, 1000) {
				if err := f.writeUntilAdmitted(b, formatTenantName(tenant), batch...); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(b, group.Wait())
	b.Logf(
		"%d hosts enrolled in %.1f s; %d ports loaded in %.1f s", f.hostCount, enrolledTime.Sub(startTime).Seconds(),
		portCount, time.Since(enrolledTime).Seconds(),
	)
	return portCount
}

// feedTimes is a feed.Sink that records when each version arrives.
type feedTimes struct {
	linktest.NopSink
	mutex sync.Mutex
	// times is keyed by tenant ID and version.
	times map[[2]uint64]time.Duration
}

var benchmarkStart = time.Now()

func (f *feedTimes) ApplyBatches(batches []*feedv1.Batch) (int, error) {
	now := time.Since(benchmarkStart)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, batch := range batches {
		for _, record := range batch.Records {
			var change statev1.Change
			if batch.Shard != model.SystemShard && change.UnmarshalVT(record.Data) == nil {
				f.times[[2]uint64{change.TenantId, change.Version}] = now
			}
		}
	}
	return len(batches), nil
}

func (f *fleet) subscribe(b *testing.B) {
	credentials, err := auth.LoadCredentials(filepath.Join(f.Directory, "gateway-1"), auth.RoleGateway)
	require.NoError(b, err)
	f.feedTimes.times = map[[2]uint64]time.Duration{}
	arguments := f.Processes[0].Arguments
	feedAddress := arguments[slices.Index(arguments, "--feed-address")+1]
	subscriber := feed.NewSubscriber(feed.SubscriberConfig{Sink: &f.feedTimes})
	linktest.StartTask(b, link.NewClient(link.ClientConfig{
		Credentials: credentials, Controllers: []string{feedAddress}, Subscriber: subscriber,
		GetInfo: func() *feedv1.MemberInfo { return &feedv1.MemberInfo{} },
	}).Run)
	ctx, cancel := context.WithTimeout(b.Context(), testTimeout)
	defer cancel()
	require.NoError(b, subscriber.WaitUntilReady(ctx))
}

// writeLoad is an open-loop load of single-operation writes, half creations and half deletions.
type writeLoad struct {
	name                 string
	rate                 int
	isOneTenant, isUnary bool
	// hasStalls pauses one controller each second, for 50, 100, ... 500 ms in turn.
	hasStalls bool
	// batchesPerSecond adds writes of 1,000 operations, and floodWriterCount a closed loop of them, in tenant 1.
	batchesPerSecond, floodWriterCount int
	// fail and recover are applied to controller-2 after one and two thirds of the duration.
	fail, recover func(...string) error
}

// writeSample holds times since benchmarkStart. version is zero if the write failed.
type writeSample struct {
	due, started, acknowledged time.Duration
	version                    [2]uint64
}

func (f *fleet) runLoad(b *testing.B, load writeLoad) (writeCount int) {
	ctx, cancel := context.WithCancel(b.Context())
	var background, writers sync.WaitGroup
	termSum := f.sumTerms(b)
	f.startBackgroundLoad(ctx, b, load, &background)
	var batchSamples []writeSample
	if load.batchesPerSecond > 0 {
		background.Go(func() { batchSamples = f.runBatches(b, load.batchesPerSecond) })
	}
	write := f.client.Write
	if load.isUnary {
		write = f.client.NetworkServiceClient.Write
	}
	samples := make([]writeSample, int(float64(load.rate)*benchmarkDuration.Seconds()))
	deletions := make(chan *fathomv1.WriteRequest, len(samples))
	start := time.Since(benchmarkStart)
	for index := range samples {
		sample := &samples[index]
		sample.due = start + time.Duration(index)*time.Second/time.Duration(load.rate)
		time.Sleep(sample.due - time.Since(benchmarkStart))
		writers.Go(func() {
			request := newWrite(formatTenantName(0), f.newRandomPortCreation())
			if !load.isOneTenant {
				request.Tenant = formatTenantName(2 + rand.IntN(f.tenantCount-2))
			}
			if index%2 == 1 {
				select {
				case request = <-deletions:
				default:
				}
			}
			sample.started = time.Since(benchmarkStart)
			response, err := write(ctx, request)
			if err != nil {
				sample.acknowledged = time.Since(benchmarkStart)
				return
			}
			sample.acknowledged = time.Since(benchmarkStart)
			sample.version = [2]uint64{response.TenantId, response.Version}
			if creation := request.Operations[0].GetCreatePort(); creation != nil {
				deletions <- newWrite(request.Tenant, newPortDeletion(creation.Name))
			}
		})
	}
	writers.Wait()
	cancel()
	background.Wait()
	require.NoError(b, f.WaitUntilReady(b.Context(), f.ListNames(inventory.Controller)...))
	// The feed delivers the last versions within this time.
	time.Sleep(time.Second)
	b.ReportMetric(float64(f.sumTerms(b)-termSum), "elections")
	f.reportLatency(b, map[string][]writeSample{"": samples, "batch-": batchSamples})
	return len(samples)
}

func (f *fleet) sumTerms(b *testing.B) (sum uint64) {
	status, err := f.client.GetStatus(b.Context(), &fathomv1.GetStatusRequest{})
	require.NoError(b, err)
	for _, shard := range status.Shards {
		sum += shard.Term
	}
	return sum
}

// runBatches creates 1,000 ports in one write and deletes them in the next. It samples the creations.
func (f *fleet) runBatches(b *testing.B, batchesPerSecond int) (samples []writeSample) {
	ticks := time.Tick(time.Second / time.Duration(batchesPerSecond))
	for range batchesPerSecond * int(benchmarkDuration.Seconds()) / 2 {
		creations, deletions := f.newBatch(1000)
		<-ticks
		due := time.Since(benchmarkStart)
		response, creationErr := f.client.Write(b.Context(), newWrite(formatTenantName(1), creations...))
		samples = append(
			samples,
			writeSample{due, due, time.Since(benchmarkStart), [2]uint64{response.GetTenantId(), response.GetVersion()}},
		)
		<-ticks
		if err := errors.Join(creationErr, getError(f.client.Write(b.Context(),
			newWrite(formatTenantName(1), deletions...)))); err != nil {
			b.Error(err)
		}
	}
	return samples
}

func (f *fleet) newBatch(portCount int) (creations, deletions []*fathomv1.Operation) {
	for range portCount {
		creation := f.newRandomPortCreation()
		creations = append(creations, creation)
		deletions = append(deletions, newPortDeletion(creation.GetCreatePort().Name))
	}
	return creations, deletions
}

func (f *fleet) startBackgroundLoad(ctx context.Context, b *testing.B, load writeLoad, background *sync.WaitGroup) {
	floodClient := f.newClient(b, func(*client.Config) {})
	for range load.floodWriterCount {
		background.Go(func() {
			for ctx.Err() == nil {
				creations, deletions := f.newBatch(500)
				// A flood is expected to be refused.
				_, _ = floodClient.Write(ctx, newWrite(formatTenantName(1), append(creations, deletions...)...))
			}
		})
	}
	if load.hasStalls {
		background.Go(func() {
			names := f.ListNames(inventory.Controller)
			for index := range int(benchmarkDuration.Seconds()) {
				name := names[index%len(names)]
				duration := time.Duration(1+index%10) * 50 * time.Millisecond
				assert.NoError(b, f.Pause(name))
				time.Sleep(duration)
				assert.NoError(b, f.Resume(name))
				time.Sleep(time.Second - duration)
			}
		})
	}
	if load.fail != nil {
		status, err := f.client.GetStatus(b.Context(), &fathomv1.GetStatusRequest{})
		require.NoError(b, err)
		background.Go(func() {
			for _, action := range []func(...string) error{load.fail, load.recover} {
				time.Sleep(*benchmarkDuration / 3)
				if err := action(status.Shards[0].Leader); err != nil {
					b.Error(err)
				}
			}
		})
	}
}

func (f *fleet) reportLatency(b *testing.B, samplesByPrefix map[string][]writeSample) {
	f.feedTimes.mutex.Lock()
	defer f.feedTimes.mutex.Unlock()
	latencies := map[string][]time.Duration{}
	for prefix, samples := range samplesByPrefix {
		for _, sample := range samples {
			latencies["lateness"] = append(latencies["lateness"], sample.started-sample.due)
			if sample.version == [2]uint64{} {
				latencies["failure"] = append(latencies["failure"], sample.acknowledged-sample.due)
				continue
			}
			arrival, ok := f.feedTimes.times[sample.version]
			require.True(b, ok, "the feed lacks version %v", sample.version)
			latencies[prefix+"ack"] = append(latencies[prefix+"ack"], sample.acknowledged-sample.due)
			latencies[prefix+"feed"] = append(latencies[prefix+"feed"], arrival-sample.due)
		}
	}
	clear(f.feedTimes.times)
	b.ReportMetric(float64(len(latencies["failure"])), "failures")
	for name, values := range latencies {
		reportQuantiles(b, name, values, "p50", "p99", "max")
	}
}

func reportQuantiles(b *testing.B, name string, latencies []time.Duration, labels ...string) {
	slices.Sort(latencies)
	for _, label := range labels {
		quantile := map[string]float64{"p50": 0.5, "p99": 0.99, "max": 1}[label]
		b.ReportMetric(latencies[int(quantile*float64(len(latencies)-1))].Seconds()*1000, name+"-"+label+"-ms")
	}
}
