package inflight

import "time"

// maxServiceInterval is the longest time between two results of a stage that counts as service. The rest is a stall.
const maxServiceInterval = 100 * time.Millisecond

// ServiceTimer measures for how long a stage has worked on a queue without draining it. A queue that stands through much
// service time shows a lack of capacity, whereas the age of its items may only show a stall.
// The zero value is stopped. A ServiceTimer is not safe for concurrent use.
type ServiceTimer struct {
	startTime, progressTime time.Time
	serviceTime             time.Duration
	peakBacklog             float64
}

// RecordBacklog stops the timer if backlog is 0. It restarts the timer if that was stopped, or if backlog has fallen to
// half of its peak. It reports whether the timer has continued instead.
func (t *ServiceTimer) RecordBacklog(backlog float64, now time.Time) (isStanding bool) {
	if t.peakBacklog > 0 && backlog > t.peakBacklog/2 {
		t.peakBacklog = max(t.peakBacklog, backlog)
		return true
	}
	*t = ServiceTimer{startTime: now, progressTime: now, peakBacklog: backlog}
	return false
}

// RecordProgress is called when the stage has finished work.
func (t *ServiceTimer) RecordProgress(now time.Time) {
	if t.peakBacklog > 0 && now.After(t.progressTime) {
		t.serviceTime += min(now.Sub(t.progressTime), maxServiceInterval)
		t.progressTime = now
	}
}

// GetServiceTime returns the time since the timer's start without the stalls.
func (t *ServiceTimer) GetServiceTime() time.Duration { return t.serviceTime }

// GetElapsedTime returns the time since the timer's start with the stalls, or 0 if it is stopped.
func (t *ServiceTimer) GetElapsedTime(now time.Time) time.Duration {
	if t.peakBacklog == 0 {
		return 0
	}
	return now.Sub(t.startTime)
}
