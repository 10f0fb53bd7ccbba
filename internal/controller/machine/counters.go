package machine

import "time"

// advanceCounter returns the value of an ID counter for a command at entryTime, which follows one at previousTime.
//
// Counters follow the leader's clock, in Unix microseconds, so a shard that has lost its latest entries does not issue
// their IDs again. A counter that is ahead of the clock advances at half its speed, until the clock has reached it.
// See journal/decisions/id-counters.md.
func advanceCounter(counter uint64, previousTime, entryTime time.Time) uint64 {
	clock := uint64(max(0, entryTime.UnixMicro()))
	if counter <= clock {
		return clock
	}
	elapsed := uint64(max(0, entryTime.Sub(previousTime).Microseconds()))
	return counter + min(elapsed, counter-clock)/2
}
