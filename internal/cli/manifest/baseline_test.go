package manifest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestFingerprintWithoutAnID(t *testing.T) {
	port := &fathomv1.Port{Id: 7, Name: "db", Generation: 1, BoundVersion: 3}
	state := fmt.Sprintf("%.4x", computeDigest(describePortState(port)))
	baseline := &Baseline{Version: 3, EachPort: portFingerprints{"db": {state: state}}}
	require.True(t, baseline.hasPortState("db", port))
	baseline.Version = 2
	require.False(t, baseline.hasPortState("db", port), "the port was created again after the export")
	baseline.Original = &Baseline{Version: 2}
	require.True(t, baseline.hasPortState("db", port), "an apply created the port")
}

func TestFingerprintWithoutABoundVersion(t *testing.T) {
	port := &fathomv1.Port{Id: 7, Name: "db", Generation: 1, BoundVersion: 3}
	state := fmt.Sprintf("%.5x", computeDigest(append(describePortState(port), port.Id)))
	baseline := &Baseline{Version: 3, EachPort: portFingerprints{"db": {state: state}}}
	require.True(t, baseline.hasPortState("db", port))
	port.Generation++
	require.False(t, baseline.hasPortState("db", port))
}

func TestMoveThatRepeatsAGenerationAfterARestoreChangesTheFingerprint(t *testing.T) {
	port := &fathomv1.Port{Id: 7, Name: "db", Generation: 1_800_000_001, BoundVersion: 1_800_000_000_000_002}
	baseline := &Baseline{Version: port.BoundVersion, EachPort: portFingerprints{"db": {state: fingerprintPortState(port)}}}
	require.True(t, baseline.hasPortState("db", port))
	port.BoundVersion = 1_800_000_001_000_001
	require.False(t, baseline.hasPortState("db", port))
}

func TestExportHasThePortFingerprintsOfThePreviousRelease(t *testing.T) {
	port := &fathomv1.Port{Id: 7, Name: "db", Generation: 1, BoundVersion: 3}
	movedPort := &fathomv1.Port{Id: 8, Name: "moved", Generation: 2, BoundVersion: 4}
	export := FromResources(&fathomv1.Tenant{Id: 1, Name: "acme", Version: 3}, []proto.Message{port, movedPort})
	export.AddBaseline()
	require.Equal(t, fmt.Sprintf("%.5x", computeDigest(append(describePortState(port), port.Id))), export.Exported.EachPort["db"].state)
	for _, port := range []*fathomv1.Port{port, movedPort} {
		require.True(t, export.Exported.hasPortState(port.Name, port))
		port.BoundVersion = 1_800_000_001_000_001
		require.False(t, export.Exported.hasPortState(port.Name, port), "a move after a restore repeated the generation")
	}
}
