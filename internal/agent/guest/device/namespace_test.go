package device

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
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
