package writes

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

// BenchmarkWrite measures a write from its receipt to its result, on one controller whose disk is in memory.
func BenchmarkWrite(b *testing.B) {
	const batchLength = 100
	set := apitest.StartControllerAtVersion(b, feature.Latest)
	pipeline := newTestPipeline(set)
	go pipeline.runProposers(b.Context())
	apitest.RetryCall(b, func() error { return set.CheckQuorumContact(1) })
	ctx := apitest.NewCallContext(b.Context(), token.InitialID)
	results := make(chan *commandv1.Result, batchLength)
	done := func(result *commandv1.Result) { results <- result }
	b.ReportAllocs()
	for index := 1; b.Loop(); index++ {
		pipeline.StartWrite(ctx, access.GetCaller(ctx), apitest.NewTenantCreation("tenant-"+strconv.Itoa(index)), done)
		if index%batchLength != 0 {
			continue
		}
		for range batchLength {
			require.Nil(b, (<-results).GetError())
		}
	}
}
