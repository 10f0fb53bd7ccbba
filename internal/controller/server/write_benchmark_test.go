package server

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

// BenchmarkWrite measures a write from its receipt to its result, on one controller whose disk is in memory.
func BenchmarkWrite(b *testing.B) {
	const batchLength = 100
	shards := startControllerAtVersion(b, feature.Latest)
	pipeline := newTestPipeline(shards)
	go pipeline.runProposers(b.Context())
	retryCall(b, func() error { return shards.checkQuorumContact(1) })
	ctx := newCallContext(b.Context(), token.InitialID)
	results := make(chan *commandv1.Result, batchLength)
	done := func(result *commandv1.Result) { results <- result }
	b.ReportAllocs()
	for index := 1; b.Loop(); index++ {
		pipeline.startWrite(ctx, getCaller(ctx), newTenantCreation("tenant-"+strconv.Itoa(index)), done)
		if index%batchLength != 0 {
			continue
		}
		for range batchLength {
			require.Nil(b, (<-results).GetError())
		}
	}
}
