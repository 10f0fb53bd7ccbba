// Package containment limits a panic in the work for one tenant to that tenant, and lists the tenants that are affected.
//
// Every replica applies the same records, so a panic that ended the process would end all of them, again after each restart.
// A caller may contain only work that changes no state of other tenants, or whose changes it can discard. See
// journal/decisions/panic-containment.md.
package containment

import (
	"cmp"
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Stage is the kind of work that has failed. Its values are sent to controllers.
type Stage string

const (
	// StageReplica means that the replica lacks the tenant, because a change or a snapshot could not be applied.
	StageReplica Stage = "replica"
	// StagePort means that a host lacks a port, because it could not be encoded.
	StagePort Stage = "port"
	// StageRule means that a flow has stayed on the gateways, because its direct rule could not be computed.
	StageRule Stage = "direct_rule"
	// StageRegistry means that the replica has stayed at an earlier position of the system shard. It has no tenant.
	StageRegistry Stage = "registry"
	// StagePacket means that a packet was dropped.
	StagePacket Stage = "packet"
)

// IsLasting reports whether a failure leaves the tenant's latest version unenforced until its work is repeated.
func (s Stage) IsLasting() bool { return s == StageReplica || s == StagePort }

const (
	// MaxFailureCount is the limit of Report.Failures.
	MaxFailureCount = 1024
	// A lasting failure is listed for repairRetention after its repair, in which the hosts get their ports again. Any other
	// is listed for eventRetention.
	repairRetention = 3 * time.Second
	eventRetention  = 10 * time.Minute
)

// Failure names work that has failed. TenantID is 0 if the tenant is unknown.
type Failure struct {
	TenantID uint64
	Stage    Stage
}

// Report lists the lasting failures first. It is immutable.
type Report struct {
	Failures []Failure
	// IsTruncated is true if lasting failures are omitted.
	IsTruncated bool
}

// Recorder contains panics and keeps the current failures. It is safe for concurrent use. A nil Recorder contains nothing,
// so that simulations still stop at a panic, and controllers roll their shard back.
type Recorder struct {
	logLimiter *rate.Limiter

	mutex sync.Mutex
	// expiries has the zero time for a lasting failure that has not been repaired.
	expiries map[Failure]time.Time
	// report is nil if it is out of date.
	report     *Report
	totalCount uint64
}

// NewRecorder returns a Recorder without failures.
func NewRecorder() *Recorder {
	const logBurst = 10
	return &Recorder{logLimiter: rate.NewLimiter(rate.Every(10*time.Second), logBurst), expiries: map[Failure]time.Time{}}
}

// Run calls work, and returns false if that has panicked.
func (r *Recorder) Run(stage Stage, tenantID uint64, work func()) (isComplete bool) {
	return r.RunAndIdentify(stage, work, func() uint64 { return tenantID })
}

// RunAndIdentify is Run for work that covers several tenants. After a panic it calls identifyTenant.
func (r *Recorder) RunAndIdentify(stage Stage, work func(), identifyTenant func() uint64) (isComplete bool) {
	if r != nil {
		defer func() {
			if value := recover(); value != nil {
				failure := Failure{identifyTenant(), stage}
				if r.addFailure(failure) {
					logFailure(failure, NewPanicError(value))
				}
			}
		}()
	}
	work()
	return true
}

// RunBatch calls work, which handles the items from *index on and advances *index. After a panic it calls failItem,
// which returns the tenant of the item at *index, and continues with the next item. So an item costs nothing extra.
func (r *Recorder) RunBatch(stage Stage, index *int, work func(), failItem func() (tenantID uint64)) {
	for !r.RunAndIdentify(stage, work, failItem) {
		*index++
	}
}

// NewPanicError describes the result of recover. It must be called from the deferred function, which still has the stack.
func NewPanicError(value any) error { return fmt.Errorf("panic: %v\n%s", value, debug.Stack()) }

// Record adds a failure that the caller has found by other means than Run.
func (r *Recorder) Record(stage Stage, tenantID uint64, cause error) {
	if failure := (Failure{tenantID, stage}); r.addFailure(failure) {
		logFailure(failure, cause)
	}
}

func logFailure(failure Failure, cause error) {
	slog.Error("contained an internal error", "tenant_id", failure.TenantID, "stage", failure.Stage, "error", cause)
}

// addFailure returns true if the failure is to be logged.
func (r *Recorder) addFailure(failure Failure) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totalCount++
	_, isKnown := r.expiries[failure]
	switch {
	case failure.Stage.IsLasting():
		r.expiries[failure] = time.Time{}
	case isKnown || len(r.expiries) < MaxFailureCount:
		r.expiries[failure] = time.Now().Add(eventRetention)
	default:
		return false
	}
	if !isKnown {
		r.report = nil
	}
	return !isKnown && r.logLimiter.Allow()
}

// SetUnrepaired states which tenants still have a failure of a lasting stage. The others' are removed by a later call,
// after repairRetention, as are the expired failures of other stages.
func (r *Recorder) SetUnrepaired(stage Stage, tenantIDs map[uint64]bool) {
	r.setUnrepairedAt(time.Now(), stage, tenantIDs)
}

func (r *Recorder) setUnrepairedAt(now time.Time, stage Stage, tenantIDs map[uint64]bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for tenantID := range tenantIDs {
		failure := Failure{tenantID, stage}
		if _, isKnown := r.expiries[failure]; !isKnown {
			r.report = nil
		}
		r.expiries[failure] = time.Time{}
	}
	for failure, expiresAt := range r.expiries {
		if !expiresAt.IsZero() && now.After(expiresAt) {
			delete(r.expiries, failure)
			r.report = nil
		} else if expiresAt.IsZero() && failure.Stage == stage && !tenantIDs[failure.TenantID] {
			r.expiries[failure] = now.Add(repairRetention)
		}
	}
}

// GetReport returns the same pointer while the failures are the same, and nil for a nil Recorder.
func (r *Recorder) GetReport() *Report {
	if r == nil {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.report == nil {
		r.report = r.buildReport()
	}
	return r.report
}

func (r *Recorder) buildReport() *Report {
	var lasting, others []Failure
	for failure := range r.expiries {
		if failure.Stage.IsLasting() {
			lasting = append(lasting, failure)
		} else {
			others = append(others, failure)
		}
	}
	compareFailures := func(a, b Failure) int {
		return cmp.Or(cmp.Compare(a.TenantID, b.TenantID), cmp.Compare(a.Stage, b.Stage))
	}
	slices.SortFunc(lasting, compareFailures)
	slices.SortFunc(others, compareFailures)
	failures := slices.Concat(lasting, others)
	return &Report{Failures: failures[:min(len(failures), MaxFailureCount)], IsTruncated: len(lasting) > MaxFailureCount}
}

// CountFailures returns the number of failures since the start, repeated ones included.
func (r *Recorder) CountFailures() uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.totalCount
}
