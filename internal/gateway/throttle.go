package gateway

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"fathom.example/fathom/internal/gateway/core"
	"fathom.example/fathom/internal/network/underlay"
)

const (
	throttleInterval        = 20 * time.Millisecond
	maxThrottledTenantCount = 16
	// admissionFactor times what a tenant is served still reaches its queue, so that the queue, not the
	// filter, sets its share.
	admissionFactor = 1.1
	// minAdmittedShare bounds the loss of a tenant's single datagrams when its flood is of combined ones,
	// which the filter passes.
	minAdmittedShare = 1.0 / 32
)

// throttle makes the kernel drop most of the excess of tenants whose queues are full. Reading a packet
// only to drop it costs a fifth of forwarding it, so a large flood would otherwise take the worker's
// whole time and overflow the socket for every tenant (journal/decisions/gateway-fair-queueing.md).
type throttle struct {
	socket    *underlay.Socket
	forwarder *core.Forwarder
	updatedAt time.Time

	// mutex guards the remaining fields, which only the worker writes.
	mutex      sync.Mutex
	admissions []admission
	// kernelDropCount is the socket's OverflowCount at updatedAt, and filteredCount the part of it that the filter dropped.
	kernelDropCount, filteredCount uint32
}

var filterErrorLog = rate.Sometimes{Interval: time.Minute}

// requestUpdate makes the next update due.
func (t *throttle) requestUpdate() { t.updatedAt = time.Time{} }

// update adjusts the filter if that is due, and removes it as soon as the backlog is empty.
func (t *throttle) update(now time.Time) error {
	hasBacklog := t.forwarder.HasBacklog()
	if hasBacklog && now.Sub(t.updatedAt) < throttleInterval ||
		!hasBacklog && len(t.admissions) == 0 {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous := t.admissions
	floods := t.forwarder.SampleFloods()
	t.updatedAt = now
	if err := t.setAdmissions(computeAdmissions(previous, floods)); err != nil {
		filterErrorLog.Do(func() { slog.Warn("cannot set the flood filter", "error", err) })
	}
	statistics, err := t.socket.ReadStatistics()
	if err != nil {
		return err
	}
	// The kernel has one counter for all drops. They are divided in proportion to each tenant's excess.
	remainingCount := statistics.OverflowCount - t.kernelDropCount
	remainingWeight := 0.0
	for _, admitted := range previous {
		remainingWeight += 1/admitted.share - 1
	}
	for _, admitted := range previous {
		weight := 1/admitted.share - 1
		count := uint32(float64(remainingCount)*min(weight/remainingWeight, 1) + 0.5)
		t.forwarder.CountOverloadDrops(admitted.tenantID, uint64(count))
		t.filteredCount += count
		remainingCount -= count
		remainingWeight -= weight
	}
	t.kernelDropCount = statistics.OverflowCount
	return nil
}

func (t *throttle) setAdmissions(admissions []admission) (err error) {
	if len(admissions) > 0 {
		err = t.socket.AttachFilter(buildFloodFilter(admissions))
	} else if len(t.admissions) > 0 {
		err = t.socket.DetachFilter()
	}
	if err == nil {
		t.admissions = admissions
	}
	return err
}

// computeAdmissions returns the shares of the tenants with the largest excess, given the floods that
// passed the previous shares.
func computeAdmissions(previous []admission, floods []core.Flood) (admissions []admission) {
	for _, flood := range floods {
		share := admissionFactor * float64(flood.ServedCount+1) / float64(flood.OfferedCount+1)
		if index := slices.IndexFunc(previous, func(a admission) bool { return a.tenantID == flood.TenantID }); index >= 0 {
			share *= previous[index].share
		}
		if share < 1 {
			admissions = append(admissions, admission{flood.TenantID, max(share, minAdmittedShare)})
		}
	}
	slices.SortFunc(admissions, func(a, b admission) int { return cmp.Compare(a.share, b.share) })
	return admissions[:min(len(admissions), maxThrottledTenantCount)]
}

// ReadStatistics returns the socket's statistics without the drops of the filter. It may be called from any goroutine.
func (t *throttle) ReadStatistics() (underlay.Statistics, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	statistics, err := t.socket.ReadStatistics()
	if len(t.admissions) > 0 {
		statistics.OverflowCount = t.kernelDropCount
	}
	statistics.OverflowCount -= t.filteredCount
	return statistics, err
}
