package reads

import (
	"context"
	"testing"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/token"
)

// With one read barrier for each step, the call would outlast apitest.Timeout.
func TestListOfADistantControllerNeedsNoReadBarrierPerStep(t *testing.T) {
	t.Parallel()
	set := apitest.StartDistantFollower(t)
	listSlowly := func(*catalog.Shard, string, catalog.Page) ([]*fathomv1.Port, string, error) {
		time.Sleep(maxReadStepDuration)
		return []*fathomv1.Port{{}}, "next", nil
	}
	ctx, cancel := context.WithTimeout(apitest.NewCallContext(t.Context(), token.InitialID), apitest.Timeout)
	defer cancel()
	apitest.RetryCall(t, func() error {
		_, err := listResources(ctx, set, &fathomv1.ListRequest{Tenant: "acme", PageSize: uint32(apitest.DistantStepCount)}, listSlowly)
		return err
	})
}
