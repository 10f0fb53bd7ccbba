package link_test

import (
	"encoding/binary"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/replication/feed"
	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

const publicationInterval = 2 * time.Millisecond

// slowSink applies records at a quarter of the publication rate. Each record holds its publication time.
type slowSink struct {
	linktest.NopSink
	publishedAtNanoseconds *atomic.Int64
}

func (s slowSink) ApplyBatches(batches []*feedv1.Batch) (int, error) {
	for _, batch := range batches {
		for _, record := range batch.Records {
			time.Sleep(4 * publicationInterval)
			s.publishedAtNanoseconds.Store(int64(binary.BigEndian.Uint64(record.Data)))
		}
	}
	return len(batches), nil
}

func TestStalenessIncludesTheBacklogInTheSocket(t *testing.T) {
	controller := startEmptyController(t)
	sink := slowSink{publishedAtNanoseconds: new(atomic.Int64)}
	config := controller.NewGatewayConfig(t, "gateway", sink)
	linktest.StartTask(t, link.NewClient(config).Run)
	require.NoError(t, config.Subscriber.WaitUntilReady(t.Context()))

	sink.publishedAtNanoseconds.Store(time.Now().UnixNano())
	getLag := func() time.Duration { return time.Since(time.Unix(0, sink.publishedAtNanoseconds.Load())) }
	for index := uint64(1); getLag() < 2500*time.Millisecond; index++ {
		data := binary.BigEndian.AppendUint64(nil, uint64(time.Now().UnixNano()))
		controller.Source.Publish(1, index, []*feed.Record{{Index: index, Data: data}})
		time.Sleep(publicationInterval)
	}
	require.Greater(t, config.Subscriber.GetStaleness(), getLag()*3/4)
	require.True(t, config.Subscriber.IsBehindSources())
}
