package raftnode

import (
	"context"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// listStateMachine appends each command, a unique integer, to a list. The result
// is the value's index in the list.
type listStateMachine struct {
	ledger       *ledger
	shardIndex   int
	restoreCount atomic.Int64

	mutex    sync.Mutex
	position Position
	values   []uint64
}

func (m *listStateMachine) Apply(entries []Entry) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for i, entry := range entries {
		m.advance(Position{m.position.Epoch, entry.Index})
		var value uint64
		if entry.Command != nil {
			if entry.Term == 0 {
				m.ledger.t.Errorf("the command at index %d has no term", entry.Index)
			}
			value = binary.BigEndian.Uint64(entry.Command)
			entries[i].Result = len(m.values)
			m.values = append(m.values, value)
		}
		m.ledger.recordApplied(m.shardIndex, m.position, appliedEntry{value, entry.Time.UnixNano()})
	}
}

func (m *listStateMachine) advance(position Position) {
	if position.Index != m.position.Index+1 {
		m.ledger.t.Errorf("shard %d applied index %d after %d", m.shardIndex, position.Index, m.position.Index)
	}
	m.position = position
}

func (m *listStateMachine) StartEpoch(position Position) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	assert.Greater(m.ledger.t, position.Epoch, m.position.Epoch)
	m.advance(position)
}

func (m *listStateMachine) Snapshot() SnapshotFunc {
	values := m.getValues()
	return func(output io.Writer) error { return gob.NewEncoder(output).Encode(values) }
}

func (m *listStateMachine) Restore(position Position, snapshot io.Reader) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.restoreCount.Add(1)
	m.position = position
	m.values = nil
	return gob.NewDecoder(snapshot).Decode(&m.values)
}

func (m *listStateMachine) getValues() []uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clip(m.values)
}

type appliedEntry struct {
	value    uint64
	unixNano int64
}

// ledger records what clients and state machines saw, and fails the test when
// that contradicts one sequence of commands for each shard.
type ledger struct {
	t testing.TB
	// minEpoch is raised once a test has made an epoch fork, because a recovery replays both of its logs.
	minEpoch atomic.Uint64

	mutex     sync.Mutex
	lastValue uint64
	shards    map[int]*shardLedger
}

type shardLedger struct {
	applied map[Position]appliedEntry
	// savedValues maps a list index to the value that was acknowledged at it.
	savedValues   map[int]uint64
	refusedValues map[uint64]bool
	// knownLength is the longest list that a finished call has observed.
	knownLength int
}

func newLedger(t testing.TB) *ledger { return &ledger{t: t, shards: map[int]*shardLedger{}} }

func (l *ledger) withShard(shardIndex int, use func(*shardLedger)) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.shards[shardIndex] == nil {
		l.shards[shardIndex] = &shardLedger{
			applied:       map[Position]appliedEntry{},
			savedValues:   map[int]uint64{},
			refusedValues: map[uint64]bool{},
		}
	}
	use(l.shards[shardIndex])
}

func (l *ledger) recordApplied(shardIndex int, position Position, entry appliedEntry) {
	l.withShard(shardIndex, func(shard *shardLedger) {
		if other, exists := shard.applied[position]; exists && other != entry && position.Epoch >= l.minEpoch.Load() {
			l.t.Errorf("shard %d applied %+v and %+v at %+v", shardIndex, other, entry, position)
		}
		shard.applied[position] = entry
	})
}

// truncate forgets the writes from list index length on, which a new epoch discards.
func (l *ledger) truncate(shardIndex, length int) {
	l.withShard(shardIndex, func(shard *shardLedger) {
		clear(shard.applied)
		for index := length; index < shard.knownLength; index++ {
			delete(shard.savedValues, index)
		}
		shard.knownLength = length
	})
}

// propose writes a new value and records the outcome.
func (l *ledger) propose(ctx context.Context, process *testProcess, shardIndex int) error {
	var value uint64
	var minIndex int
	l.withShard(shardIndex, func(shard *shardLedger) {
		l.lastValue++
		value = l.lastValue
		minIndex = shard.knownLength
	})
	result, err := process.Propose(ctx, shardIndex, binary.BigEndian.AppendUint64(nil, value))
	l.withShard(shardIndex, func(shard *shardLedger) {
		if err != nil {
			assert.NotEqual(l.t, errors.Is(err, ErrNotSaved), errors.Is(err, ErrOutcomeUnknown), "error %v", err)
			shard.refusedValues[value] = errors.Is(err, ErrNotSaved)
			return
		}
		index := result.Value.(int)
		if other, exists := shard.savedValues[index]; exists || index < minIndex {
			l.t.Errorf(
				"shard %d saved value %d at list index %d, expected at least %d (index holds %d)", shardIndex, value,
				index, minIndex, other,
			)
		}
		shard.savedValues[index] = value
		shard.knownLength = max(shard.knownLength, index+1)
	})
	return err
}

// read checks that a ReadBarrier exposes everything that an earlier call observed.
func (l *ledger) read(ctx context.Context, process *testProcess, shardIndex int) error {
	var minLength int
	l.withShard(shardIndex, func(shard *shardLedger) { minLength = shard.knownLength })
	stateMachine := process.stateMachines[shardIndex]
	restoreCount := stateMachine.restoreCount.Load()
	if _, err := process.ReadBarrier(ctx, shardIndex); err != nil {
		return err
	}
	length := len(stateMachine.getValues())
	// A replica that was already empty when the read began must not pass the barrier.
	wasEmptied := length == 0 && stateMachine.restoreCount.Load() != restoreCount
	if wasEmptied && !process.ShardStatus(shardIndex).IsServing {
		return errors.New("the replica was removed during the read")
	}
	assert.GreaterOrEqual(l.t, length, minLength, "stale read of shard %d on %s", shardIndex, process.name)
	l.withShard(shardIndex, func(shard *shardLedger) { shard.knownLength = max(shard.knownLength, length) })
	return nil
}

// verifyValues checks that values has every saved write, no refused one, and none twice.
func (l *ledger) verifyValues(shardIndex int, values []uint64) {
	l.withShard(shardIndex, func(shard *shardLedger) {
		for index, expected := range shard.savedValues {
			require.Less(l.t, index, len(values), "shard %d lost a saved write", shardIndex)
			require.Equal(l.t, expected, values[index], "shard %d at list index %d", shardIndex, index)
		}
		isPresent := make(map[uint64]bool)
		for _, value := range values {
			require.False(
				l.t, shard.refusedValues[value], "shard %d applied value %d, which was reported as not saved",
				shardIndex, value,
			)
			require.False(l.t, isPresent[value], "shard %d applied value %d twice", shardIndex, value)
			isPresent[value] = true
		}
	})
}

// startLoad writes and reads through random running nodes until the returned
// function is called. That returns the number of saved and of failed writes.
func (c *testCluster) startLoad(clientCount int) (stopLoad func() (savedCount, failedCount int64)) {
	var clients sync.WaitGroup
	var isStopped atomic.Bool
	var saved, failed atomic.Int64
	nodes := slices.Clone(c.nodes)
	shardCount := c.bootstrap.ShardCount
	for range clientCount {
		clients.Go(func() {
			for ; !isStopped.Load(); time.Sleep(time.Millisecond) {
				process := nodes[rand.N(len(nodes))].getProcess()
				shardIndex := rand.N(shardCount)
				switch {
				case process == nil || !process.ShardStatus(shardIndex).IsServing:
				case rand.N(4) == 0:
					_ = c.ledger.read(context.Background(), process, shardIndex)
				case c.ledger.propose(context.Background(), process, shardIndex) == nil:
					saved.Add(1)
				default:
					failed.Add(1)
				}
			}
		})
	}
	stopLoad = func() (int64, int64) {
		isStopped.Store(true)
		clients.Wait()
		return saved.Load(), failed.Load()
	}
	c.t.Cleanup(func() { stopLoad() })
	return stopLoad
}
