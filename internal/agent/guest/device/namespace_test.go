package device

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

func TestUDPSegmentationIsDisabledOnKernelsThatCannotDescribeIt(t *testing.T) {
	for release, expected := range map[string]bool{"5.15.0": true, "6.1.0-18-amd64": true, "6.2.0": false, "6.12.9": false} {
		_, isDisabled := listDisabledOffloads(release)["tx-udp-segmentation"]
		require.Equal(t, expected, isDisabled, release)
	}
}

func TestCreateRefusesInvalidTargets(t *testing.T) {
	for expected, target := range map[string]Target{
		`tap "tap%d" is invalid`:     {TAP: "tap%d"},
		`interface "a b" is invalid`: {Namespace: t.TempDir(), Interface: "a b"},
		"bytes too long":             {Namespace: "/" + strings.Repeat("a", 250), Interface: "eth0"},
		"not a namespace":            {Namespace: t.TempDir(), Interface: "eth0"},
		"no such file":               {Namespace: filepath.Join(t.TempDir(), "absent"), Interface: "eth0"},
	} {
		_, err := Create(1, 2, target, nil)
		require.ErrorIs(t, err, ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestMainThreadNeverEntersAGuestNamespace(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	namespace, err := netns.Get()
	require.NoError(t, err)
	defer namespace.Close()
	var calls sync.WaitGroup
	for range 1000 {
		calls.Go(func() {
			assert.NoError(t, runInNamespace(namespace, func() error {
				assert.NotEqual(t, unix.Getpid(), unix.Gettid())
				return nil
			}))
		})
	}
	calls.Wait()
}
