package feed

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

const benchmarkRecordSize = 120

// latencySink records the age of each record, whose data starts with its publication time.
type latencySink struct {
	testSink
	start     time.Time
	lastIndex uint64
	latencies []time.Duration
	finished  *sync.WaitGroup
}

func (s *latencySink) ApplyBatch(_ int, index uint64, records []*Record) error {
	now := time.Since(s.start)
	for _, record := range records {
		s.latencies = append(s.latencies, now-time.Duration(binary.LittleEndian.Uint64(record.Data)))
	}
	if index == s.lastIndex {
		s.finished.Done()
	}
	return nil
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type fanOutCase struct {
	changeRate      int
	subscriberCount int
	// relayCount subscribers serve the others, unless it is zero.
	relayCount    int
	flushInterval time.Duration
}

// BenchmarkFanOut publishes at a fixed rate, and reports the delivery latency and the cores of both ends together.
func BenchmarkFanOut(b *testing.B) {
	slog.SetLogLoggerLevel(slog.LevelError)
	var cases []fanOutCase
	for _, changeRate := range []int{5000, 50000} {
		for _, flushInterval := range []time.Duration{0, defaultFlushInterval, 10 * time.Millisecond} {
			cases = append(cases, fanOutCase{changeRate, 10, 0, flushInterval})
		}
		cases = append(cases, fanOutCase{changeRate, 100, 0, defaultFlushInterval}, fanOutCase{changeRate, 100, 10, defaultFlushInterval})
	}
	for _, c := range cases {
		b.Run(fmt.Sprintf("rate=%d/subscribers=%d/relays=%d/flush=%s", c.changeRate, c.subscriberCount, c.relayCount, c.flushInterval), c.runBenchmark)
	}
}

func (c fanOutCase) runBenchmark(b *testing.B) {
	authority, start := authtest.NewAuthority(b), time.Now()
	sources := make([]*testSource, 1+c.relayCount)
	for index := range sources {
		sources[index] = startSource(b, authority, 0, math.MaxInt)
		sources[index].flushInterval = c.flushInterval
	}
	var finished sync.WaitGroup
	finished.Add(c.subscriberCount)
	sinks := make([]*latencySink, c.subscriberCount)
	for index := range sinks {
		sinks[index] = &latencySink{start: start, lastIndex: uint64(b.N), finished: &finished}
		config := SubscriberConfig{
			Credentials: authtest.IssueCredentials(b, authority, auth.RoleGateway, "gateway"),
			Controllers: []string{sources[0].address}, Sink: sinks[index],
		}
		if index < c.relayCount {
			config.Relay = sources[1+index].Source
		} else if c.relayCount > 0 {
			config.Controllers[0] = sources[1+index%c.relayCount].address
		}
		subscriber := NewSubscriber(config)
		startInBackground(b, subscriber.Run)
		require.NoError(b, subscriber.WaitUntilReady(b.Context()))
	}

	b.ResetTimer()
	initialCPUTime := getProcessCPUTime(b)
	for index := range b.N {
		time.Sleep(time.Duration(index)*time.Second/time.Duration(c.changeRate) - b.Elapsed())
		record := &Record{Index: uint64(index + 1), Data: make([]byte, benchmarkRecordSize)}
		binary.LittleEndian.PutUint64(record.Data, uint64(time.Since(start)))
		sources[0].Publish(1, record.Index, []*Record{record})
	}
	finished.Wait()
	b.StopTimer()
	b.ReportMetric(float64(getProcessCPUTime(b)-initialCPUTime)/float64(b.Elapsed()), "cores")

	var latencies []time.Duration
	for _, sink := range sinks {
		latencies = append(latencies, sink.latencies...)
	}
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}
