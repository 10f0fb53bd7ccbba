package core

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

func TestHostWhoseDiskHangsGetsEveryUpdateAndConfirmsNone(t *testing.T) {
	c := newTestCluster(t, 1)
	host := c.hosts[0]
	host.isSilent = true
	settled := host.session.settlement.settled
	for index := range 2 * sliceWindow {
		c.createPort(fmt.Sprint("vm-", index), 0, fmt.Sprint("10.0.1.", index))
		host.sendReport(&sessionv1.Report{AppliedSequence: host.sequence})
		result := c.writeUnrelatedChange()
		c.advanceTime(time.Second)
		require.Equal(t, result.Version, host.appliedVersions[result.TenantID])
		require.False(t, c.loop.waits.isConfirmed(host.session, &queryv1.WaitRequest{TenantId: result.TenantID, Version: result.Version}))
	}
	require.Nil(t, host.refusal)
	require.Len(t, host.ports, 2*sliceWindow)
	require.Equal(t, settled, host.session.settlement.settled)
}

func TestHostWhoseDiskHangsIsReachable(t *testing.T) {
	c := newTestCluster(t, 1)
	host := c.hosts[0]
	host.isSilent = true
	var isConfirmed bool
	c.loop.ConfirmHost(host.id, func() { isConfirmed = true })
	c.deliverMessages()
	require.False(t, isConfirmed)
	host.sendReport(&sessionv1.Report{AppliedSequence: host.sequence})
	require.True(t, isConfirmed)
}
