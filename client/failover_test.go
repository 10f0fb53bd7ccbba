package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSuccessorSendsTheBacklogOfAFailoverAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		router, former, successor := newWriteRouter(nil, nil), &overloadedStream{writeStream: newWriteStream()}, newWriteStream()
		defer router.close()
		router.streams["former"], router.streams["successor"] = former.writeStream, successor
		router.mergeLeaderAddresses(nil, []string{"", "former"})
		former.offerWrites(2*time.Second, savedPerStep, func() string { return "acme" })
		const outage = time.Second
		time.Sleep(outage)
		router.mergeLeaderAddresses(nil, []string{"", "successor"})
		time.Sleep(2 * formerLeaderTimeout)

		sendWrites := func(count int) (sentCount int) {
			for range count {
				require.True(t, successor.offerWrite("acme"))
			}
			for batch := successor.takeBatch(); len(batch) > 0; batch = successor.takeBatch() {
				sentCount += len(batch)
			}
			return sentCount
		}
		const backlogCount = savedPerStep * int(outage/stepDuration)
		require.Equal(t, backlogCount, sendWrites(backlogCount))
		time.Sleep(failoverDuration)
		require.Zero(t, sendWrites(1), "the successor has answered nothing")
	})
}
