package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWritesUnderAHigherQuotaDoNotLockOutTheTenant(t *testing.T) {
	var controller Controller
	request := Request{Tenant: "acme", Class: Write, Cost: bootCost, WritesPerSecond: 5}
	for range 2000 {
		controller.Charge([]Request{request}, startTime)
	}
	_, err := controller.Admit(request, startTime.Add(9*time.Second))
	require.NoError(t, err)
}
