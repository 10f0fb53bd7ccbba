package core

import (
	"time"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/policy"
)

// backendMarks is the gateway's policy.HealthView. Marks only save attempts: a backend's host refuses what it cannot take.
type backendMarks struct{}

// GetBackendHealth implements policy.HealthView. The caller holds the state lock.
func (*backendMarks) GetBackendHealth(uint64, model.Port) policy.BackendHealth {
	return policy.BackendAvailable
}

// recordRefusal is for a backend that has refused an opening packet. The caller does not hold the state lock.
func (*backendMarks) recordRefusal(_ time.Time, _, _, _ uint64) {}
