package follower

import (
	"context"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
)

// handleQuery answers the queries that are the same for every role, and passes the others to Config.HandleQuery.
func (f *Follower) handleQuery(ctx context.Context, query []byte) ([]byte, error) {
	var request queryv1.Request
	if f.config.Monitor == nil || request.UnmarshalVT(query) != nil {
		return f.config.HandleQuery(ctx, query)
	}
	var response queryv1.Response
	switch request.Query.(type) {
	case *queryv1.Request_TenantUsage:
		response.Result = &queryv1.Response_TenantUsage{TenantUsage: f.config.Monitor.Usage.EncodeReport()}
	case *queryv1.Request_HopEvents:
		response.Result = &queryv1.Response_HopEvents{HopEvents: f.config.Monitor.Hops.EncodeEvents()}
	default:
		return f.config.HandleQuery(ctx, query)
	}
	return response.MarshalVT()
}
