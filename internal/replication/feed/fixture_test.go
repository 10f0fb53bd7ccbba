package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
	"fathom.example/fathom/internal/network/wire"
)

const (
	testShardCount = 3
	testTimeout    = 30 * time.Second
)

// startInBackground runs function until the test ends or stop is called.
func startInBackground(t testing.TB, function func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = function(ctx) })
	stop = func() { cancel(); running.Wait() }
	t.Cleanup(stop)
	return stop
}

// testSource serves shards whose state is the list of their records' data.
type testSource struct {
	*Source
	address   string
	stop      func()
	staleness atomic.Int64
	// freeze blocks heartbeats while it is locked, so the source is silent but connected.
	freeze sync.RWMutex

	mutex  sync.Mutex
	epoch  uint64
	values [testShardCount][]string
}

func startSource(t testing.TB, authority *auth.Authority, epoch uint64, retainedBytes int) *testSource {
	source := &testSource{epoch: epoch}
	source.Source = NewSource(SourceConfig{
		Credentials:   authtest.IssueCredentials(t, authority, auth.RoleController, "controller"),
		RetainedBytes: retainedBytes,
		CaptureShard:  source.captureShard,
		ReadBarrier:   func(context.Context) error { source.appendValues(1, "barrier"); return nil },
		GetStaleness: func() time.Duration {
			source.freeze.RLock()
			defer source.freeze.RUnlock()
			return time.Duration(source.staleness.Load())
		},
	})
	for shard := range testShardCount {
		source.Reset(shard, testShardCount, epoch, 0)
	}
	listener, err := wire.Listen("127.0.0.1:0")
	require.NoError(t, err)
	source.address = listener.Addr().String()
	source.stop = startInBackground(t, func(ctx context.Context) error { return source.Serve(ctx, listener) })
	return source
}

func (s *testSource) captureShard(shard int) (ShardSnapshot, error) {
	values := s.getValues()[shard]
	return ShardSnapshot{Epoch: s.epoch, Index: uint64(len(values)), Encode: func(emit func([]byte) error) (err error) {
		for _, value := range values {
			err = errors.Join(err, emit([]byte(value)))
		}
		return err
	}}, nil
}

func (s *testSource) getValues() [testShardCount][]string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.values
}

func (s *testSource) appendValues(shard int, values ...string) {
	s.appendDependentValues(shard, 0, values...)
}

func (s *testSource) appendDependentValues(shard int, registryIndex uint64, values ...string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var records []*Record
	for _, value := range values {
		s.values[shard] = append(s.values[shard], value)
		records = append(records, &Record{Index: uint64(len(s.values[shard])), RegistryIndex: registryIndex, Data: []byte(value)})
	}
	s.Publish(shard, uint64(len(s.values[shard])), records)
}

type testSink struct {
	mutex         sync.Mutex
	values        [testShardCount][]string
	snapshotCount int
}

type testLoader struct {
	sink   *testSink
	values [testShardCount][]string
}

func (s *testSink) NewLoader(int) Loader         { return &testLoader{sink: s} }
func (s *testSink) ApplyStatus(model.FeedStatus) {}

func (s *testSink) ApplyBatch(shard int, _ uint64, records []*Record) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, record := range records {
		s.values[shard] = append(s.values[shard], string(record.Data))
	}
	return nil
}

func (s *testSink) getState() (values [testShardCount][]string, snapshotCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.values, s.snapshotCount
}

func (l *testLoader) AddChunk(shard int, chunk []byte) error {
	l.values[shard] = append(l.values[shard], string(chunk))
	return nil
}

func (l *testLoader) Install(model.Positions) error {
	l.sink.mutex.Lock()
	defer l.sink.mutex.Unlock()
	l.sink.values = l.values
	l.sink.snapshotCount++
	return nil
}

func newTestSubscriber(t testing.TB, authority *auth.Authority, sources ...*testSource) (*Subscriber, *testSink) {
	sink := &testSink{}
	config := SubscriberConfig{Credentials: authtest.IssueCredentials(t, authority, auth.RoleGateway, "gateway"), Sink: sink}
	for _, source := range sources {
		config.Controllers = append(config.Controllers, source.address)
	}
	return NewSubscriber(config), sink
}

// waitForValues waits until sink equals source, and returns the number of snapshots that it loaded.
func waitForValues(t testing.TB, sink *testSink, source *testSource) (snapshotCount int) {
	t.Helper()
	require.Eventually(t, func() bool {
		values, _ := sink.getState()
		expected := source.getValues()
		return slices.EqualFunc(values[:], expected[:], slices.Equal[[]string])
	}, testTimeout, time.Millisecond)
	_, snapshotCount = sink.getState()
	return snapshotCount
}

func generateValues(count int) (values []string) {
	for index := range count {
		values = append(values, fmt.Sprint("value-", index))
	}
	return values
}
