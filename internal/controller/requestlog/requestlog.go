// Package requestlog retains the results of recent writes by request ID, so
// that a retry returns the first result. It is deterministic: replicas that
// make the same calls know the same requests.
package requestlog

import (
	"errors"
	"iter"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
)

// See journal/decisions/request-retention.md.
const (
	// RetryWindow is how long after its first attempt a client may send a request again.
	RetryWindow = 60 * time.Second
	// MaxAttemptDelay is the time from the earliest possible sending of an attempt
	// to its execution, below which IsAttemptExpired is never true.
	MaxAttemptDelay = 50 * time.Second
	// The log discards nothing up to RetainedBytes, or up to its shard's part of totalRetainedBytes if that is less.
	RetainedBytes      = 16 << 20
	totalRetainedBytes = 128 << 20
	// MaxTenantBytes is the size of a tenant's records above which its new records hold only summaries.
	MaxTenantBytes = 24 << 20

	// maxOverflowBytes bounds the full results that are kept beside summaries.
	maxOverflowBytes = 8 << 20
	// maxClockStep bounds the retention that a jump of the leader's clock can remove.
	maxClockStep = 2 * time.Second
)

// SummarizedRefusal replaces the message of a refusal.
const SummarizedRefusal = "refused earlier"

// ErrKeyReused means that the key belongs to a request with other content.
var ErrKeyReused = errors.New("request_id: already used by a request with different content")

// Log is not safe for concurrent use.
type Log struct {
	shardCount int
	records    recordList
	// overflow has the latest full results of which records has a summary. It is not
	// part of a snapshot, and so never decides whether a request is executed.
	overflow recordList
	// byteCountByTenant is derived from records. Tenant 0 stands for names without a tenant.
	byteCountByTenant map[uint64]int
	// elapsedMs advances with lastUnixMs, but never backward and by at most maxClockStep at a time.
	elapsedMs, lastUnixMs int64
}

// New returns the empty log of one of shardCount shards. Its clock continues from clock, which may be nil.
func New(clock *commandv1.RequestClock, shardCount int) *Log {
	return &Log{
		records:           newRecordList(),
		overflow:          newRecordList(),
		byteCountByTenant: map[uint64]int{},
		elapsedMs:         clock.GetElapsedMs(),
		lastUnixMs:        clock.GetLastUnixMs(),
		shardCount:        shardCount,
	}
}

func (l *Log) getRetainedBytes() int { return min(RetainedBytes, totalRetainedBytes/l.shardCount) }

// Size returns the size of the retained results in bytes.
func (l *Log) Size() int { return l.records.byteCount + l.overflow.byteCount }

// GetClockMs returns the log's clock, which advances no faster than real time.
func (l *Log) GetClockMs() int64 { return l.elapsedMs }

// Find returns the result of a request, nil if there is none, or ErrKeyReused.
func (l *Log) Find(key Key, contentHash uint64) (*commandv1.Result, error) {
	found := l.records.findRecord(key)
	if found == nil {
		return nil, nil
	}
	if found.getContentHash() != contentHash {
		return nil, ErrKeyReused
	}
	if full := l.overflow.findRecord(key); full != nil {
		found = full
	}
	return found.decodeResult(), nil
}

// FindAny returns the result under key, whatever the content of its request, or nil. It may be a summary.
func (l *Log) FindAny(key Key) *commandv1.Result {
	if found := l.records.findRecord(key); found != nil {
		return found.decodeResult()
	}
	return nil
}

// Renew makes the record of key, which must exist, last for at least another RetryWindow.
func (l *Log) Renew(key Key) {
	found, at := l.records.locateRecord(key)
	if l.elapsedMs-l.records.getSegment(at).elapsedMs > MaxAttemptDelay.Milliseconds() {
		l.records.index.removeKey(key, at)
		l.Add(key, found.getContentHash(), found.decodeResult())
	}
}

// ListResults iterates over the retained results, oldest first.
func (l *Log) ListResults() iter.Seq[*commandv1.Result] {
	return func(yield func(*commandv1.Result) bool) {
		for _, segment := range l.records.segments {
			for data := segment.data; len(data) > 0; {
				next := getFirstRecord(data)
				if !yield(next.decodeResult()) {
					return
				}
				data = data[len(next):]
			}
		}
	}
}

// IsAttemptExpired reports whether the log may have discarded the record of another
// attempt of a request, given that this attempt was not sent before earliestSendClockMs.
func (l *Log) IsAttemptExpired(earliestSendClockMs int64) bool {
	mayHaveDiscarded := l.records.byteCount >= l.getRetainedBytes()
	if !mayHaveDiscarded || l.elapsedMs-earliestSendClockMs <= MaxAttemptDelay.Milliseconds() {
		return false
	}
	return earliestSendClockMs-(RetryWindow+maxClockStep).Milliseconds() <= l.records.segments[0].elapsedMs
}

// Add retains the result of a request that Find does not know.
func (l *Log) Add(key Key, contentHash uint64, result *commandv1.Result) {
	l.countRecord(l.records.appendRecord(key, contentHash, result, l.elapsedMs))
}

// AddWithinBudget is like Add, but beyond MaxTenantBytes it retains the full result only briefly, and then a summary.
func (l *Log) AddWithinBudget(key Key, contentHash uint64, result *commandv1.Result) {
	// The record of an expired request with the same key can outlast its summary.
	for l.overflow.findRecord(key) != nil {
		l.overflow.discardOldestSegment(func(record) {})
	}
	tenantID := max(result.GetWrite().GetTenantId(), result.GetRefusedTenantId())
	if l.byteCountByTenant[tenantID] > MaxTenantBytes {
		l.overflow.appendRecord(key, contentHash, result, l.elapsedMs)
		for l.overflow.byteCount > maxOverflowBytes {
			l.overflow.discardOldestSegment(func(record) {})
		}
		result = summarizeResult(result)
	}
	l.Add(key, contentHash, result)
}

// summarizeResult keeps the outcome of a write and its version.
func summarizeResult(result *commandv1.Result) *commandv1.Result {
	if failure := result.GetError(); failure != nil {
		return &commandv1.Result{
			Error: &fathomv1.WriteError{
				Outcome: failure.GetOutcome(),
				Code:    failure.GetCode(),
				Message: SummarizedRefusal,
			},
			RefusedTenantId: result.GetRefusedTenantId(),
		}
	}
	return &commandv1.Result{Write: &fathomv1.WriteResponse{
		TenantId: result.GetWrite().GetTenantId(), Version: result.GetWrite().GetVersion(), ResultsOmitted: true,
	}}
}

// Field numbers of commandv1.Result.
const (
	writeField           = 2
	refusedTenantIDField = 7
)

// getTenantID returns the tenant of the record's result, or 0, without decoding the result.
func (r record) getTenantID() uint64 {
	for encoded := r.getResult(); len(encoded) > 0; {
		number, _, size := protowire.ConsumeField(encoded)
		if size < 0 {
			break
		}
		value := encoded[protowire.SizeTag(number):size]
		if number == writeField {
			// The first field of a fathomv1.WriteResponse is tenant_id, whose tag is one byte.
			response, _ := protowire.ConsumeBytes(value)
			value = response[min(1, len(response)):]
		}
		if number == writeField || number == refusedTenantIDField {
			tenantID, _ := protowire.ConsumeVarint(value)
			return tenantID
		}
		encoded = encoded[size:]
	}
	return 0
}

func (l *Log) countRecord(added record) { l.byteCountByTenant[added.getTenantID()] += len(added) }

func (l *Log) uncountRecord(discarded record) {
	tenantID := discarded.getTenantID()
	l.byteCountByTenant[tenantID] -= len(discarded)
	if l.byteCountByTenant[tenantID] == 0 {
		delete(l.byteCountByTenant, tenantID)
	}
}

// GetLastEntryTime returns the time of the last AdvanceClock, rounded down to a millisecond.
func (l *Log) GetLastEntryTime() time.Time { return time.UnixMilli(l.lastUnixMs) }

// AdvanceClock takes the time and feature version of the next log entry, and discards
// expired results. It discards at most two segments of each list, so that no entry is delayed for long.
func (l *Log) AdvanceClock(now time.Time, version feature.Version) {
	l.elapsedMs += min(max(now.UnixMilli()-l.lastUnixMs, 0), maxClockStep.Milliseconds())
	l.lastUnixMs = now.UnixMilli()
	retention := RetryWindow + maxClockStep
	retainedBytes := RetainedBytes
	if version >= feature.Version2 {
		retention += MaxAttemptDelay
		retainedBytes = l.getRetainedBytes()
	}
	hasExpiredSegment := func(list *recordList) bool {
		return len(list.segments) > 0 && l.elapsedMs-list.segments[0].elapsedMs > retention.Milliseconds()
	}
	for range 2 {
		if hasExpiredSegment(&l.overflow) {
			l.overflow.discardOldestSegment(func(record) {})
		}
		// The overflow differs between replicas, so it must not delay the discarding of records.
		if hasExpiredSegment(&l.records) && l.records.byteCount-len(l.records.segments[0].data) >= retainedBytes {
			l.records.discardOldestSegment(l.uncountRecord)
		}
	}
}

// Capture returns the state for New and LoadSegment. It stays valid while the log changes.
func (l *Log) Capture() (*commandv1.RequestClock, []*commandv1.RequestSegment) {
	segments := make([]*commandv1.RequestSegment, len(l.records.segments))
	for index, captured := range l.records.segments {
		segments[index] = &commandv1.RequestSegment{Data: slices.Clip(captured.data), ElapsedMs: captured.elapsedMs}
	}
	return &commandv1.RequestClock{ElapsedMs: l.elapsedMs, LastUnixMs: l.lastUnixMs}, segments
}

// LoadSegment appends the next captured segment, and retains its data.
func (l *Log) LoadSegment(captured *commandv1.RequestSegment) error {
	return l.records.appendSegment(segment{data: captured.GetData(), elapsedMs: captured.GetElapsedMs()}, l.countRecord)
}
