package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/test/knownissues"
)

func TestKnownIssueBaselineOfRelease5MissesARenamedPortThatMoved(t *testing.T) {
	tenant := &fathomv1.Tenant{Id: 1, Name: "acme", Version: 3}
	port := &fathomv1.Port{Id: 9, Name: "old", Mac: "02:00:00:00:00:01", Host: "host-1", Generation: 1, BoundVersion: 3}
	file := FromResources(tenant, []proto.Message{port})
	file.AddBaseline()
	file.Ports = &[]Port{}
	port.Name, port.Host, port.Generation, port.BoundVersion = "new", "host-2", 2, 5
	current := FromResources(&fathomv1.Tenant{Id: 1, Name: "acme", Version: 5}, []proto.Message{port})
	_, err := ComputeSafePlan(current, file)
	require.ErrorContains(t, err, "may have been renamed to new")

	delete(file.Exported.Sections, lastPortIDKey) // Release 5 does not write this key.
	_, err = ComputeSafePlan(current, file)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.ErrorContains(t, err, "may have been renamed to new") })
}
