// Package hoptrace times the hops of boots, revocations and offloads. No trace context travels with them: every
// process samples by the same hash, and a controller joins their events when an operator asks.
package hoptrace

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
)

const (
	// A process keeps its last maxEventCount events.
	maxEventCount = 8192
	// One subject in samplingPeriod is always recorded. The others are too, up to maxUnsampledRate events per second, so
	// that a quiet cluster traces everything.
	samplingPeriod   = 16
	maxUnsampledRate = 50
)

// Stage is a point that a change or an offload passes.
type Stage = queryv1.HopEvent_Stage

// Event is a queryv1.HopEvent without its time.
type Event struct {
	TenantID uint64
	Subject  uint64
	Stage    Stage
}

func mixHash(a, b uint64) uint64 {
	high, low := bits.Mul64(a^0x9e3779b97f4a7c15, b^0xbf58476d1ce4e5b9)
	return high ^ low
}

// ComputeFlowSubject returns the subject of a flow, which is the same at both its ends.
func ComputeFlowSubject(portID, peerPortID uint64) uint64 {
	return mixHash(min(portID, peerPortID), max(portID, peerPortID))
}

type timedEvent struct {
	Event
	unixTimeUs int64
}

// Recorder holds a process's recent events. The zero value is ready for use, and safe for concurrent use.
type Recorder struct {
	mutex     sync.Mutex
	events    []timedEvent
	nextIndex int
	// unsampledCount counts the events of other than sampled subjects in currentSecond.
	currentSecond  int64
	unsampledCount int
}

// Record reports whether it kept the event. A nil Recorder keeps none.
func (r *Recorder) Record(event Event, at time.Time) bool {
	if r == nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if at.Unix() > r.currentSecond {
		r.currentSecond = at.Unix()
		r.unsampledCount = 0
	}
	if mixHash(event.TenantID, event.Subject)>>32%samplingPeriod != 0 {
		if r.unsampledCount == maxUnsampledRate {
			return false
		}
		r.unsampledCount++
	}
	if len(r.events) < maxEventCount {
		r.events = append(r.events, timedEvent{})
	}
	r.events[r.nextIndex] = timedEvent{event, at.UnixMicro()}
	r.nextIndex = (r.nextIndex + 1) % maxEventCount
	return true
}

// RecordChange records that the change to a tenant's version reaches stage now.
func (r *Recorder) RecordChange(tenantID, version uint64, stage Stage) {
	r.Record(Event{TenantID: tenantID, Subject: version, Stage: stage}, time.Now())
}

// EncodeEvents returns the recorded events.
func (r *Recorder) EncodeEvents() *queryv1.HopEventsResponse {
	r.mutex.Lock()
	events := slices.Clone(r.events)
	r.mutex.Unlock()
	response := &queryv1.HopEventsResponse{}
	for _, event := range events {
		response.Events = append(response.Events, &queryv1.HopEvent{
			TenantId: event.TenantID, Subject: event.Subject, Stage: event.Stage, UnixTimeUs: event.unixTimeUs,
		})
	}
	return response
}
