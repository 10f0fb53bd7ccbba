package daemon

import (
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestSetDefaultNiceChangesEveryThreadOnce(t *testing.T) {
	const childVariable, nice = "FATHOM_TEST_NICE_CHILD", 7 // A positive value needs no privilege.
	if priority, _ := unix.Getpriority(unix.PRIO_PROCESS, 0); priority != zeroNicePriority {
		t.Skip("the test runs with a nice value")
	}
	if os.Getenv(childVariable) == "" {
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), childVariable+"=1")
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	require.NoError(t, SetDefaultNice(nice))
	require.NoError(t, SetDefaultNice(nice+1))
	threads, err := os.ReadDir("/proc/self/task")
	require.NoError(t, err)
	require.Greater(t, len(threads), 1)
	for _, thread := range threads {
		threadID, err := strconv.Atoi(thread.Name())
		require.NoError(t, err)
		priority, err := unix.Getpriority(unix.PRIO_PROCESS, threadID)
		require.NoError(t, err)
		require.Equal(t, nice, zeroNicePriority-priority)
	}
}
