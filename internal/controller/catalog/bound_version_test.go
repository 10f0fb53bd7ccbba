package catalog

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

func TestExpectedBoundVersionZeroRequiresAPortThatWasNeverBound(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	createPort(t, shard, "vm")
	mustWrite(t, shard, `{"move_port": {"name": "vm", "host": "host-1", "expected_bound_version": 0}}`)
	mustWrite(t, shard, `{"move_port": {"name": "vm", "unbind": true, "expected_bound_version": 3}}`)
	_, err := tryWrite(t, shard, `{"delete_port": {"name": "vm", "expected_bound_version": 0}}`)
	requireRefusal(t, err, input.Conflict, `expected_bound_version "0": port vm has bound_version 4`)
	mustWrite(t, shard, `{"update_port": {"name": "vm", "tags": ["web"]}}`)
	mustWrite(t, shard, `{"delete_port": {"name": "vm", "expected_bound_version": 4}}`)
}

// A port that moves more than once per second has generations above the time, from which the next epoch starts them.
func TestBoundVersionOfADiscardedMoveMatchesNoLaterBinding(t *testing.T) {
	shard := newTestShard(t, "10.0.0.0/24")
	createPort(t, shard, "vm")
	backup := shard.Capture()
	restoreTime := time.Unix(1_800_000_000, 0)
	restoreAndMove := func(delay time.Duration, hosts ...string) (port *fathomv1.Port) {
		shard = loadChunks(t, backup.Chunks(), NewLoader(1))
		shard.JumpEpoch(uint64(restoreTime.Add(delay).UnixMicro()))
		for _, host := range hosts {
			port = mustWrite(t, shard, fmt.Sprintf(`{"move_port": {"name": "vm", "host": %q}}`, host)).Results[0].GetPort()
		}
		return port
	}
	discarded := restoreAndMove(0, "host-1", "host-2")
	current := restoreAndMove(time.Second, "host-3")
	require.Equal(t, discarded.Generation, current.Generation)

	for _, format := range []string{
		`{"move_port": {"name": "vm", "host": "host-3", "expected_generation": %d, "expected_bound_version": %d}}`,
		`{"delete_port": {"name": "vm", "expected_generation": %d, "expected_bound_version": %d}}`,
	} {
		_, err := tryWrite(t, shard, fmt.Sprintf(format, discarded.Generation, discarded.BoundVersion))
		requireRefusal(t, err, input.Conflict, "expected_bound_version")
		mustWrite(t, shard, fmt.Sprintf(format, current.Generation, current.BoundVersion))
	}
}
