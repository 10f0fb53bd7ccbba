package model

import statev1 "fathom.example/fathom/api/fathom/state/v1"

// NopObserver is an Observer that ignores every event. Embed it to handle only some.
type NopObserver struct{}

// HandleSnapshot implements Observer.
func (NopObserver) HandleSnapshot([]int) {}

// HandleChange implements Observer.
func (NopObserver) HandleChange(int, uint64, *Delta) {}

// HandleRegistryChange implements Observer.
func (NopObserver) HandleRegistryChange(*statev1.RegistryChange) {}

// HandleBatchEnd implements Observer.
func (NopObserver) HandleBatchEnd(int) {}

// HandleStatus implements Observer.
func (NopObserver) HandleStatus(FeedStatus) {}
