package waits

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/containment"
)

func TestPanicInAWaitIsNotContained(t *testing.T) {
	const childVariable = "FATHOM_TEST_PANICKING_WAIT"
	if os.Getenv(childVariable) != "" {
		var waiter *Waiter
		_ = containment.Call(func() {
			_, _ = waiter.WaitForVersion(t.Context(), &fathomv1.WaitForVersionRequest{Tenant: "acme", Version: 1})
		})
		return
	}
	command := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	command.Env = append(os.Environ(), childVariable+"=1")
	output, err := command.CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "WaitForVersion")
}
