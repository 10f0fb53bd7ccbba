package manifest

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestRenameIsFoundAlthoughRelease5HasNotRaisedTheLastPortID(t *testing.T) {
	tenant := &fathomv1.Tenant{Id: 1, Name: "acme", Version: 3}
	// The port is either in the export, or from a later apply.
	for _, boundVersion := range []uint64{3, 4} {
		port := &fathomv1.Port{Id: 9, Name: "old", Mac: "02:00:00:00:00:01", Generation: 1, BoundVersion: boundVersion}
		file := FromResources(tenant, []proto.Message{port})
		file.AddBaseline()
		file.Ports, file.Exported.Sections[lastPortIDKey] = &[]Port{}, "8"
		if boundVersion > tenant.Version {
			file.Exported.Original = &Baseline{}
		}
		port.Name = "new"
		_, err := ComputeSafePlan(FromResources(tenant, []proto.Message{port}), file)
		require.ErrorContains(t, err, "may have been renamed to new")
	}
}
