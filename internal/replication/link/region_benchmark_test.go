package link_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

// The shape of workloads/region.yaml. Half of the changes go to one shard.
const (
	regionShardCount    = 31
	regionVoterCount    = 5
	regionFrontendCount = 110
	regionGatewayCount  = 40
	regionChangeRate    = 30_000
	regionRecordSize    = 60
	regionRoundInterval = 2 * time.Millisecond
	regionDuration      = 5 * time.Second
)

// regionSink samples the age of the records, and acknowledges them like a gateway if client is set.
type regionSink struct {
	linktest.NopSink
	start       time.Time
	client      *link.Client
	positions   model.Positions
	latencies   []time.Duration
	recordCount atomic.Int64
}

func (s *regionSink) ApplyBatches(batches []*feedv1.Batch) (int, error) {
	now := time.Since(s.start)
	for _, batch := range batches {
		s.positions.Indexes[batch.Shard] = batch.Index
		s.latencies = append(s.latencies, now-time.Duration(binary.LittleEndian.Uint64(batch.Records[0].Data)))
		s.recordCount.Add(int64(len(batch.Records)))
	}
	if s.client != nil {
		s.client.Acknowledge(s.positions)
	}
	return len(batches), nil
}

// startRegionSources returns the sources of each shard, and the feed addresses of all controllers.
func startRegionSources(b *testing.B, authority *auth.Authority, controllerCount int) (voters [][]*feed.Source, addresses []string) {
	listeners := make([]net.Listener, controllerCount)
	for index := range listeners {
		listener, err := wire.Listen("127.0.0.1:0")
		require.NoError(b, err)
		listeners[index], addresses = listener, append(addresses, listener.Addr().String())
	}
	placement := make([][]int, regionShardCount)
	for shard := range placement {
		placement[shard] = rand.Perm(controllerCount)[:regionVoterCount]
	}
	voters = make([][]*feed.Source, regionShardCount)
	for index, listener := range listeners {
		source := feed.NewSource(feed.SourceConfig{
			GetStaleness: func(int) time.Duration { return 0 },
			CaptureShard: func(int) (feed.ShardSnapshot, error) {
				return feed.ShardSnapshot{Encode: func(func([]byte) error) error { return nil }}, nil
			},
			CheckServing: func(shard int) error {
				if !slices.Contains(placement[shard], index) {
					return errors.New("the shard is placed elsewhere")
				}
				return nil
			},
		})
		for shard := range placement {
			source.Reset(shard, regionShardCount, 0, 0)
			if slices.Contains(placement[shard], index) {
				voters[shard] = append(voters[shard], source)
			}
		}
		hub := link.NewHub(link.HubConfig{
			Credentials:     authtest.IssueCredentials(b, authority, auth.RoleController, fmt.Sprint("controller-", index)),
			Source:          source,
			ListControllers: func() []string { return addresses },
		})
		linktest.StartTask(b, func(ctx context.Context) { assert.NoError(b, hub.Run(ctx, listener)) })
	}
	return voters, addresses
}

// startRegionMembers returns when all members are ready.
func startRegionMembers(b *testing.B, authority *auth.Authority, addresses []string, start time.Time) (sinks []*regionSink) {
	var starts sync.WaitGroup
	for index := range regionFrontendCount + regionGatewayCount {
		sink := &regionSink{start: start, positions: model.Positions{Indexes: make([]uint64, regionShardCount)}}
		role := auth.RoleFrontend
		if index < regionGatewayCount {
			role = auth.RoleGateway
		}
		name := fmt.Sprint(role, "-", index)
		subscriber := feed.NewSubscriber(feed.SubscriberConfig{Name: name, Sink: sink})
		client := link.NewClient(link.ClientConfig{
			Credentials: authtest.IssueCredentials(b, authority, role, name), Controllers: addresses, Subscriber: subscriber,
			GetInfo: func() *feedv1.MemberInfo { return &feedv1.MemberInfo{IsReady: true} },
		})
		if role == auth.RoleGateway {
			sink.client = client
		}
		linktest.StartTask(b, client.Run)
		starts.Go(func() { assert.NoError(b, subscriber.WaitUntilReady(b.Context())) })
		sinks = append(sinks, sink)
	}
	starts.Wait()
	return sinks
}

// publishRegionChanges returns the number of changes.
func publishRegionChanges(voters [][]*feed.Source, start time.Time) (changeCount int64) {
	indexes := make([]uint64, regionShardCount)
	for begin := time.Now(); time.Since(begin) < regionDuration; time.Sleep(regionRoundInterval) {
		records := make([][]*feed.Record, regionShardCount)
		for ; changeCount < int64(time.Since(begin).Seconds()*regionChangeRate); changeCount++ {
			shard := 1 + rand.N(2)*rand.N(regionShardCount-1)
			indexes[shard]++
			data := binary.LittleEndian.AppendUint64(make([]byte, 0, regionRecordSize), uint64(time.Since(start)))
			records[shard] = append(records[shard], &feed.Record{Index: indexes[shard], Data: data[:regionRecordSize]})
		}
		for shard, sources := range voters {
			for _, source := range sources {
				source.Publish(shard, indexes[shard], records[shard])
			}
		}
	}
	return changeCount
}

func readLoopbackCounters(b *testing.B) procfs.NetDevLine {
	process, err := procfs.Self()
	require.NoError(b, err)
	devices, err := process.NetDev()
	require.NoError(b, err)
	return devices["lo"]
}

// BenchmarkRegionFeed sends a region's changes to 150 members. The cores are those of both ends. The packets and bytes are
// all that cross the loopback device in either direction, so it needs a network namespace of its own, and -benchtime 1x.
func BenchmarkRegionFeed(b *testing.B) {
	slog.SetLogLoggerLevel(slog.LevelError)
	for _, controllerCount := range []int{5, 15} {
		b.Run(fmt.Sprint("controllers=", controllerCount), func(b *testing.B) {
			authority, err := auth.NewAuthority()
			require.NoError(b, err)
			voters, addresses := startRegionSources(b, authority, controllerCount)
			start := time.Now()
			sinks := startRegionMembers(b, authority, addresses, start)
			b.ReportMetric(time.Since(start).Seconds(), "start-s")
			time.Sleep(3 * time.Second) // The members return to their preferred controllers.

			begin, initialCPUTime, initial := time.Now(), getProcessCPUTime(b), readLoopbackCounters(b)
			changeCount := publishRegionChanges(voters, start)
			final, controllerSeconds := readLoopbackCounters(b), time.Since(begin).Seconds()*float64(controllerCount)
			b.ReportMetric(float64(getProcessCPUTime(b)-initialCPUTime)/float64(time.Since(begin)), "cores")
			b.ReportMetric(float64(final.TxPackets-initial.TxPackets)/controllerSeconds, "packets/s/controller")
			b.ReportMetric(float64(final.TxBytes-initial.TxBytes)/controllerSeconds/1e6, "MB/s/controller")

			var latencies []time.Duration
			for _, sink := range sinks {
				require.Eventually(b, func() bool { return sink.recordCount.Load() == changeCount }, time.Minute, time.Millisecond)
				latencies = append(latencies, sink.latencies...)
			}
			slices.Sort(latencies)
			b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
		})
	}
}
