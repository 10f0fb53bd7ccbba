package agent

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/guest"
)

func TestFullStageRefusesBatchesAndProcessesTheAcceptedOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const queueLength = 2
		unblocked := make(chan struct{})
		processedCount := 0
		s := startStage(queueLength, func(*guest.Batch) {
			<-unblocked
			processedCount++
		})
		for index := range queueLength + 3 {
			require.Equal(t, index <= queueLength, s.trySubmit(&guest.Batch{Packets: make([][]byte, fullBatchSize)}))
			synctest.Wait()
		}
		close(unblocked)
		s.stop()
		require.Equal(t, queueLength+1, processedCount)
	})
}
