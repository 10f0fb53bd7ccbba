// Package notify wakes goroutines that wait for a state change.
package notify

import (
	"context"
	"sync"
	"time"
)

// Signal is a broadcast that can be used in select. The zero value is ready to use.
type Signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// Next returns a channel that the next Broadcast closes. Call it before reading the state.
func (s *Signal) Next() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

// Broadcast wakes every waiter.
func (s *Signal) Broadcast() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel != nil {
		close(s.channel)
		s.channel = nil
	}
}

// WaitUntil returns when condition is true, testing it after each Broadcast, or when ctx ends.
func (s *Signal) WaitUntil(ctx context.Context, condition func() bool) error {
	for {
		changed := s.Next()
		if condition() {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// RunCoalesced calls step at once, then after each Broadcast and at least every maxInterval,
// with at least minInterval between two calls. It returns the first error of step or ctx.
func (s *Signal) RunCoalesced(ctx context.Context, minInterval, maxInterval time.Duration, step func() error) error {
	timer := time.NewTimer(maxInterval)
	defer timer.Stop()
	for {
		changed := s.Next()
		startedAt := time.Now()
		if err := step(); err != nil {
			return err
		}
		timer.Reset(maxInterval)
		select {
		case <-changed:
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		time.Sleep(minInterval - time.Since(startedAt))
	}
}

// Sleep waits for duration and returns nil, or returns the error of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
