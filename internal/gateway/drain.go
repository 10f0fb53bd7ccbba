package gateway

import "time"

const (
	// drainIdleTime without a data packet ends a drain. It exceeds the time in which hosts learn of the drain.
	drainIdleTime = time.Second
	// maxIdleSampleTime is the most idle time that one sample adds. A longer gap is a stall of this process, during which
	// packets may have arrived that no worker has read yet.
	maxIdleSampleTime = 2 * statusInterval
)

// drainTimer decides when a drain is complete.
type drainTimer struct {
	deadline, sampledAt time.Time
	idleTime            time.Duration
}

func startDrainTimer(now time.Time, timeout time.Duration) drainTimer {
	return drainTimer{deadline: now.Add(timeout), sampledAt: now}
}

// addSample takes whether a packet has arrived or waited since the previous sample, and returns true if the drain is complete.
func (t *drainTimer) addSample(now time.Time, hasPackets bool) (isComplete bool) {
	t.idleTime += min(now.Sub(t.sampledAt), maxIdleSampleTime)
	t.sampledAt = now
	if hasPackets {
		t.idleTime = 0
	}
	return t.idleTime >= drainIdleTime || now.After(t.deadline)
}
