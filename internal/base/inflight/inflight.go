// Package inflight limits the work in a first-in, first-out stage whose speed is unknown.
package inflight

import (
	"math"
	"time"
)

// Window admits as much work as the stage has finished in about the last targetDelay, and a minimum more. By Little's
// law, the work then waits about targetDelay at any speed. A Window is not safe for concurrent use.
type Window struct {
	minSize, maxSize float64
	targetDelay      time.Duration

	startedWork float64
	// finishedWork is a sum at decayTime. It decays with the time constant targetDelay.
	finishedWork float64
	decayTime    time.Time
}

// NewWindow returns a window whose size stays between minSize and maxSize, in the caller's unit of work.
func NewWindow(minSize, maxSize int64, targetDelay time.Duration) Window {
	return Window{minSize: float64(minSize), maxSize: float64(maxSize), targetDelay: targetDelay}
}

// HasRoom reports whether work of any size may start.
func (w *Window) HasRoom(now time.Time) bool { return w.HasRoomBeyond(0, now) }

// HasRoomBeyond is HasRoom for a window that is larger by extraSize.
func (w *Window) HasRoomBeyond(extraSize int64, now time.Time) bool {
	return w.startedWork < w.GetSize(now)+float64(extraSize)
}

// GetSize returns the work that may be in the stage.
func (w *Window) GetSize(now time.Time) float64 {
	w.decayFinishedWork(now)
	return min(w.minSize+w.finishedWork, w.maxSize)
}

// StartWork adds work to the window. FinishWork or AbandonWork must follow.
func (w *Window) StartWork(work int64) { w.startedWork += float64(work) }

// FinishWork removes work that has passed the stage.
func (w *Window) FinishWork(work int64, now time.Time) {
	w.AbandonWork(work)
	w.decayFinishedWork(now)
	w.finishedWork += float64(work)
}

// AbandonWork removes work that shows nothing about the stage's speed.
func (w *Window) AbandonWork(work int64) { w.startedWork -= float64(work) }

func (w *Window) decayFinishedWork(now time.Time) {
	if elapsed := now.Sub(w.decayTime); elapsed > 0 {
		w.finishedWork *= math.Exp(-float64(elapsed) / float64(w.targetDelay))
		w.decayTime = now
	}
}
