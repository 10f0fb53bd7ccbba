// Package backoff computes retry delays for deterministic code. It reads neither a clock nor a random source.
package backoff

import "time"

// Exponential is a delay that starts at Min and doubles after each failure, up to Max.
type Exponential struct {
	Min, Max time.Duration
}

// GetDelay returns Min doubled doublingCount times, up to Max.
func (e Exponential) GetDelay(doublingCount int) time.Duration {
	shift := max(doublingCount, 0)
	if e.Min > e.Max>>shift {
		return e.Max
	}
	return e.Min << shift
}

// GetNextDelay returns the delay that follows previous, which is 0 before the first failure.
func (e Exponential) GetNextDelay(previous time.Duration) time.Duration {
	if previous > e.Max/2 {
		return e.Max
	}
	return max(e.Min, 2*previous)
}
