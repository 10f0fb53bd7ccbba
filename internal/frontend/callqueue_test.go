package frontend

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueuedCallsShareOneLockAcquisitionInOrder(t *testing.T) {
	lockRequests, lockGrants, firstReturned := make(chan struct{}), make(chan struct{}), make(chan struct{})
	queue := callQueue{callLocked: func(run func(time.Duration)) {
		close(lockRequests) // A second acquisition panics.
		<-lockGrants
		run(0)
	}}
	var order []int
	go func() {
		defer close(firstReturned)
		queue.callAndWait(func(time.Duration) { order = append(order, 0) })
	}()
	<-lockRequests
	for index := 1; index < 4; index++ {
		queue.enqueueCall(func(time.Duration) { order = append(order, index) })
	}
	close(lockGrants)
	<-firstReturned
	require.Equal(t, []int{0, 1, 2, 3}, order)
}
