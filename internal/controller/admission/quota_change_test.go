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
