package link_test

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

const benchmarkRecordSize = 120

// latencySink records the age of each record, whose data starts with its publication time.
type latencySink struct {
	linktest.NopSink
	start     time.Time
	lastIndex uint64
	latencies []time.Duration
	finished  *sync.WaitGroup
}

func (s *latencySink) ApplyBatches(batches []*feedv1.Batch) (int, error) {
	now := time.Since(s.start)
	for _, batch := range batches {
		for _, record := range batch.Records {
			s.latencies = append(s.latencies, now-time.Duration(binary.LittleEndian.Uint64(record.Data)))
		}
		if batch.Index == s.lastIndex {
			s.finished.Done()
		}
	}
	return len(batches), nil
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkFanOut publishes at a fixed rate to ten subscribers, and reports
// the delivery latency and the cores of both ends together.
func BenchmarkFanOut(b *testing.B) {
	slog.SetLogLoggerLevel(slog.LevelError)
	for _, changeRate := range []int{5000, 50_000, 150_000} {
		b.Run(fmt.Sprint("rate=", changeRate), func(b *testing.B) { measureFanOut(b, changeRate) })
	}
}

func measureFanOut(b *testing.B, changeRate int) {
	controller := startEmptyController(b)
	start := time.Now()
	var finished sync.WaitGroup
	sinks := make([]*latencySink, 10)
	for index := range sinks {
		finished.Add(1)
		sinks[index] = &latencySink{start: start, lastIndex: uint64(b.N), finished: &finished}
		config := controller.NewGatewayConfig(b, fmt.Sprint("gateway-", index), sinks[index])
		linktest.StartTask(b, link.NewClient(config).Run)
		require.NoError(b, config.Subscriber.WaitUntilReady(b.Context()))
	}

	b.ResetTimer()
	initialCPUTime := getProcessCPUTime(b)
	for index := range b.N {
		time.Sleep(time.Duration(index)*time.Second/time.Duration(changeRate) - b.Elapsed())
		record := &feed.Record{Index: uint64(index + 1), Data: make([]byte, benchmarkRecordSize)}
		binary.LittleEndian.PutUint64(record.Data, uint64(time.Since(start)))
		controller.Source.Publish(1, record.Index, []*feed.Record{record})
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
