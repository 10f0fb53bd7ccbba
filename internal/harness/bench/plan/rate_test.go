package plan

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPeakRateCountsTheBusiestSecond(t *testing.T) {
	var p Plan
	assert.Zero(t, p.ComputePeakRate())
	for _, dueMilliseconds := range []time.Duration{-500, 600, 900, 1100, 1599, 1600, 5000} {
		p.Changes = append(p.Changes, Change{Due: dueMilliseconds * time.Millisecond})
	}
	assert.Equal(t, 4, p.ComputePeakRate())
}
