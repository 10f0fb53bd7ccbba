package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
)

const (
	testShardCount = 4
	stepDuration   = 10 * time.Millisecond
)

// history holds the records of every shard. A record's index is its offset plus 1.
type history [testShardCount][]*Record

// testCluster connects sources to one subscriber in virtual time. It is also the subscriber's
// sink, and fails the test at any record that is out of order or precedes its registry position.
type testCluster struct {
	t          *testing.T
	epoch      uint64
	committed  history
	sources    []*testSource
	subscriber *Subscriber
	elapsed    time.Duration

	applied       history
	appliedEpoch  uint64
	loading       history
	snapshotCount [testShardCount]int
}

// testSource is a controller and its link.
type testSource struct {
	*Source
	cluster   *testCluster
	upstream  *Upstream
	stream    *Stream
	epochs    [testShardCount]uint64
	published history
	currentAt [testShardCount]time.Time

	// The remaining fields are faults. A shard without a quorum publishes nothing.
	isAbsent, lacksQuorum [testShardCount]bool
	isCut, failsBarriers  bool
	failsEncoding         bool
	delay                 time.Duration
	inFlight              []delivery
	// With isCongested, the link delivers once per round trip, as TCP does with a full window. burstOffset shifts those times.
	isCongested bool
	burstOffset time.Duration
	// sentRecordCount and sentBarrierCount include repetitions.
	sentRecordCount, sentBarrierCount int
}

type delivery struct {
	at      time.Duration
	deliver func()
}

func runWithCluster(t *testing.T, sourceCount int, test func(*testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{t: t}
		c.subscriber = NewSubscriber(SubscriberConfig{Name: "gateway", Sink: c})
		for index := range sourceCount {
			source := &testSource{cluster: c}
			source.Source = NewSource(SourceConfig{
				CaptureShard:  source.captureShard,
				CheckServing:  source.checkServing,
				GetStaleness:  func(shard int) time.Duration { return time.Since(source.currentAt[shard]) },
				ReadBarrier:   source.readBarrier,
				RetainedBytes: 20_000,
			})
			for shard := range testShardCount {
				source.Reset(shard, testShardCount, 0, 0)
			}
			source.connect(fmt.Sprint("controller-", index))
			c.sources = append(c.sources, source)
		}
		test(c)
	})
}

func (s *testSource) connect(address string) {
	s.inFlight = nil
	s.stream = s.OpenStream(func() {})
	s.upstream = &Upstream{Address: address, IsController: true, Send: func(fill func(*feedv1.Request)) {
		var request feedv1.Request
		fill(&request)
		s.sentBarrierCount += len(request.Barriers)
		s.cluster.subscriber.SetSendTime(&request)
		s.transmit(func() { s.stream.HandleRequest(context.Background(), &request) })
	}}
	s.cluster.subscriber.AddUpstream(s.upstream)
}

func (s *testSource) reconnect() {
	s.stream.Close()
	s.cluster.subscriber.RemoveUpstream(s.upstream)
	s.connect(s.upstream.Address)
}

func (s *testSource) transmit(deliver func()) {
	arrivalTime := s.cluster.elapsed + s.delay
	if s.isCongested {
		arrivalTime += (2*s.delay - (arrivalTime+s.burstOffset)%(2*s.delay)) % (2 * s.delay)
	}
	s.inFlight = append(s.inFlight, delivery{arrivalTime, deliver})
}

func (s *testSource) checkServing(shard int) error {
	if s.isAbsent[shard] {
		return errors.New("the shard is placed elsewhere")
	}
	return nil
}

func (s *testSource) readBarrier(_ context.Context, shard int) error {
	if s.failsBarriers || s.lacksQuorum[shard] {
		return errors.New("no quorum")
	}
	return s.checkServing(shard)
}

func (s *testSource) captureShard(shard int) (ShardSnapshot, error) {
	records := s.published[shard]
	snapshot := ShardSnapshot{Epoch: s.epochs[shard], Index: uint64(len(records))}
	for _, record := range records {
		snapshot.RegistryIndex = record.RegistryIndex
	}
	failsEncoding := s.failsEncoding
	snapshot.Encode = NewChunkEncoder(func(yield func([]byte, error) bool) {
		for chunk := range slices.Chunk(records, 50) {
			yield((&feedv1.Batch{Records: chunk}).MarshalVT())
			if failsEncoding {
				yield(nil, errors.New("the encoding failed after the first chunk"))
				return
			}
		}
	})
	return snapshot, nil
}

func (s *testSource) publishCommitted() {
	for shard, records := range s.cluster.committed {
		if s.isAbsent[shard] || s.lacksQuorum[shard] {
			continue
		}
		if s.epochs[shard] != s.cluster.epoch {
			s.epochs[shard] = s.cluster.epoch
			s.Reset(shard, testShardCount, s.cluster.epoch, uint64(len(records)))
		} else {
			s.Publish(shard, uint64(len(records)), records[len(s.published[shard]):])
		}
		s.published[shard] = records
		s.currentAt[shard] = time.Now()
	}
}

func (s *testSource) exchangeMessages() {
	var frame feedv1.Frame
	batches := s.stream.FillFrame(&frame, nil)
	require.NoError(s.cluster.t, frame.UnmarshalVT(batches))
	for _, batch := range frame.Batches {
		s.sentRecordCount += len(batch.Records)
	}
	if frame.SizeVT() > 0 {
		s.transmit(func() { s.cluster.subscriber.HandleFrames(s.upstream, &frame) })
	}
	for !s.isCut && len(s.inFlight) > 0 && s.inFlight[0].at <= s.cluster.elapsed {
		next := s.inFlight[0]
		s.inFlight = s.inFlight[1:]
		next.deliver()
		synctest.Wait()
	}
}

func (c *testCluster) advanceTime(duration time.Duration) {
	for range duration / stepDuration {
		for _, source := range c.sources {
			source.publishCommitted()
			if c.elapsed%HeartbeatInterval == 0 {
				source.updateHeartbeat()
				source.upstream.Send(func(*feedv1.Request) {})
			}
			source.exchangeMessages()
		}
		if c.elapsed%tickInterval == 0 {
			c.subscriber.tick(tickInterval)
		}
		time.Sleep(stepDuration)
		synctest.Wait()
		c.elapsed += stepDuration
	}
}

// commitRecord adds a record that depends on the whole registry.
func (c *testCluster) commitRecord(shard int) {
	record := &Record{Index: uint64(len(c.committed[shard]) + 1), Data: fmt.Append(nil, c.epoch, c.elapsed)}
	if shard != model.SystemShard {
		record.RegistryIndex = uint64(len(c.committed[model.SystemShard]))
	}
	c.committed[shard] = append(c.committed[shard], record)
}

// restoreBackup starts an epoch that lacks the later half of every tenant shard.
func (c *testCluster) restoreBackup() {
	c.epoch++
	for shard := 1; shard < testShardCount; shard++ {
		c.committed[shard] = slices.Clone(c.committed[shard][:len(c.committed[shard])/2])
	}
}

func (c *testCluster) findSource(shard int) *testSource {
	upstream := c.subscriber.selector.assignments[shard].source
	return c.sources[slices.IndexFunc(c.sources, func(source *testSource) bool { return source.upstream == upstream })]
}

func (c *testCluster) requireCurrent() {
	c.t.Helper()
	require.Equal(c.t, c.epoch, c.appliedEpoch)
	for shard, records := range c.committed {
		require.Equal(c.t, len(records), len(c.applied[shard]), "record count of shard %d", shard)
		require.True(c.t, slices.EqualFunc(records, c.applied[shard], (*Record).EqualVT), "records of shard %d", shard)
	}
}

// startBarrier returns a channel that is closed when the barrier has completed.
func (c *testCluster) startBarrier() <-chan struct{} {
	completed := make(chan struct{})
	expected := getPositions(c.epoch, c.committed)
	go func() {
		defer close(completed)
		unreadShards, err := c.subscriber.ReadBarrier(c.t.Context())
		for _, shard := range unreadShards {
			expected.Indexes[shard] = 0
		}
		if applied := getPositions(c.appliedEpoch, c.applied); err == nil && !applied.Covers(expected) {
			c.t.Errorf("barrier completed at %v: expected at least %v", applied, expected)
		}
	}()
	synctest.Wait()
	return completed
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

func getPositions(epoch uint64, records history) model.Positions {
	positions := model.Positions{Epoch: epoch}
	for shard := range records {
		positions.Indexes = append(positions.Indexes, uint64(len(records[shard])))
	}
	return positions
}

func (c *testCluster) appendRecords(shard int, records []*Record) {
	for _, record := range records {
		if record.Index != uint64(len(c.applied[shard])+1) ||
			record.RegistryIndex > uint64(len(c.applied[model.SystemShard])) {
			c.t.Fatalf("record %v of shard %d applied at %v", record, shard, getPositions(c.appliedEpoch, c.applied))
		}
		c.applied[shard] = append(c.applied[shard], record)
	}
}

func (c *testCluster) StartSnapshot(shard int)      { c.loading[shard] = nil }
func (c *testCluster) ApplyStatus(model.FeedStatus) {}

func (c *testCluster) AddChunk(shard int, chunk []byte) {
	var batch feedv1.Batch
	require.NoError(c.t, batch.UnmarshalVT(chunk))
	c.loading[shard] = append(c.loading[shard], batch.Records...)
}

func (c *testCluster) InstallSnapshots(shards []int, positions model.Positions, registryRecords []*Record) error {
	require.True(c.t, positions.Covers(getPositions(c.appliedEpoch, c.applied)), "snapshot at %v is older", positions)
	if positions.Epoch != c.appliedEpoch {
		require.Len(c.t, shards, testShardCount)
	}
	c.appliedEpoch = positions.Epoch
	c.loading[model.SystemShard] = append(c.loading[model.SystemShard], registryRecords...)
	for _, shard := range shards {
		c.applied[shard] = nil
		c.appendRecords(shard, c.loading[shard])
		c.snapshotCount[shard]++
	}
	require.Equal(c.t, positions, getPositions(c.appliedEpoch, c.applied))
	return nil
}

func (c *testCluster) ApplyBatches(batches []*feedv1.Batch) (int, error) {
	for _, batch := range batches {
		c.appendRecords(int(batch.Shard), batch.Records)
	}
	return len(batches), nil
}
