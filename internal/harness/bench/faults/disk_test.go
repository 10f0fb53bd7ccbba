package faults

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/history"
)

func TestDisk(t *testing.T) {
	directory := t.TempDir()
	mountPoint := t.TempDir()
	disk, err := mountDisk(directory, mountPoint)
	if errors.Is(err, ErrNeedsNamespace) {
		repeatInNamespace(t, "/dev/fuse")
		return
	}
	require.NoError(t, err)
	defer disk.Close()
	writeAndSync := func(name string) (output string) {
		command := exec.Command("dd", "if=/dev/zero", "of="+filepath.Join(mountPoint, name), "count=1", "conv=fsync",
			"status=none")
		command.Env = []string{"LC_ALL=C"}
		content, _ := command.CombinedOutput()
		return string(content)
	}
	disk.setFault(plan.Fault{Kind: workload.FaultFullDisk})
	require.Contains(t, writeAndSync("log"), "No space left on device")
	require.Empty(t, writeAndSync("recording"+history.FileExtension))

	const delay = 100 * time.Millisecond
	disk.setFault(plan.Fault{Kind: workload.FaultSlowDisk, FaultParameters: workload.FaultParameters{Delay: delay}})
	start := time.Now()
	require.Empty(t, writeAndSync("log"))
	require.GreaterOrEqual(t, time.Since(start), delay)
	content, err := os.ReadFile(filepath.Join(directory, "log"))
	require.NoError(t, err)
	require.Len(t, content, 512)
}
