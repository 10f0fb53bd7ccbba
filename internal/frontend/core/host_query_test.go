package core

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestTracesCoverOnePortAndShareTheLoopByTenant(t *testing.T) {
	c := newTestCluster(t, 1)
	flooded := c.createPort("web", 0, "10.0.0.10")
	other := c.write("other", newCreateTenant(), newCreatePort(&fathomv1.CreatePort{Name: "db", Host: "host-0"})).Results[1].GetPort()
	c.hosts[0].sendReport(&sessionv1.Report{
		Attachments: []*sessionv1.Attachment{{PortId: flooded.Id, Attached: true}, {PortId: other.Id, Attached: true}},
	})
	c.stopwatchIncrement = 10 * time.Microsecond
	var answeredPortIDs []uint64
	for _, port := range append(slices.Repeat([]*fathomv1.Port{flooded}, 600), other) {
		request := &queryv1.HostRequest{HostId: c.hosts[0].id, TenantId: port.TenantId, PortId: port.Id}
		c.loop.StartHostQuery(t.Context(), request, func(response *queryv1.HostResponse) {
			require.Equal(t, []uint64{port.Id}, response.AttachedPortIds)
			require.Len(t, response.Tenants, 1)
			answeredPortIDs = append(answeredPortIDs, port.Id)
		})
	}
	c.advanceTime(time.Second)
	require.Len(t, answeredPortIDs, 601)
	require.Less(t, slices.Index(answeredPortIDs, other.Id), 10)
}
