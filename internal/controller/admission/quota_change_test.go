package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChangeOfAQuotaDoesNotRefillItsBurst(t *testing.T) {
	var controller Controller
	now, admittedCount := time.Now(), 0
	for quota := 5; quota <= 10; quota++ {
		for range 100 {
			if _, err := controller.Admit(Request{Tenant: "acme", Class: Write, WritesPerSecond: quota}, now); err == nil {
				admittedCount++
			}
		}
	}
	require.Equal(t, burstSeconds*10, admittedCount)
}

func countAdmittedAtOnce(controller *Controller, request Request) (admittedCount int) {
	for range 1000 {
		if _, err := controller.Admit(request, startTime); err == nil {
			admittedCount++
		}
	}
	return admittedCount
}

func TestLowerQuotaKeepsTheUsedShareOfItsBurst(t *testing.T) {
	var controller Controller
	for range burstSeconds * 100 / 2 {
		controller.Charge([]Request{{Tenant: "acme", Class: Write, WritesPerSecond: 100}}, startTime)
	}
	require.Equal(t, burstSeconds*10/2, countAdmittedAtOnce(&controller, Request{Tenant: "acme", Class: Write, WritesPerSecond: 10}))
}

func TestWriteThroughAnotherControllerCountsAgainstItsOwnAndLowerPriorities(t *testing.T) {
	var controller Controller
	request := Request{Tenant: "acme", Class: Write, WritesPerSecond: 5, Priority: OperatorPriority}
	controller.Charge([]Request{request}, startTime)
	for priority, expected := range []int{burstSeconds*5 - 1, burstSeconds*5 - 1, burstSeconds * 5} {
		request.Priority = Priority(priority)
		require.Equal(t, expected, countAdmittedAtOnce(&controller, request), "priority %d", priority)
	}
}
