package server

import (
	"context"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestLongMessageIsStartedInPartsThatKeepEachTenantsOrder(t *testing.T) {
	const tenantCount = 50
	for writeCount, expectedPartCount := range map[int]int{tenantCount: 1, 20 * tenantCount: maxStreamParallelism} {
		var writes []*fathomv1.StreamedWrite
		expected := map[string][]uint64{}
		for index := range writeCount {
			tenant := strconv.Itoa(index % tenantCount)
			writes = append(writes, &fathomv1.StreamedWrite{Sequence: uint64(index), Request: &fathomv1.WriteRequest{Tenant: tenant}})
			expected[tenant] = append(expected[tenant], uint64(index))
		}
		var mutex sync.Mutex
		started, partCount := map[string][]uint64{}, 0
		err := startInParallel(writes, func(part []*fathomv1.StreamedWrite) error {
			mutex.Lock()
			defer mutex.Unlock()
			for _, write := range part {
				started[write.Request.Tenant] = append(started[write.Request.Tenant], write.Sequence)
			}
			if partCount++; partCount == expectedPartCount {
				return context.Canceled
			}
			return nil
		})
		require.ErrorIs(t, err, context.Canceled)
		require.Equal(t, expected, started)
	}
}
