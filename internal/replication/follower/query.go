package follower

import (
	"context"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
)

// handleQuery answers the query that is the same for every role, and passes the others to Config.HandleQuery.
func (f *Follower) handleQuery(ctx context.Context, query []byte) ([]byte, error) {
	var request queryv1.Request
	if f.config.Monitor == nil || request.UnmarshalVT(query) != nil || request.GetTenantUsage() == nil {
		return f.config.HandleQuery(ctx, query)
	}
	result := &queryv1.Response_TenantUsage{TenantUsage: f.config.Monitor.Usage.EncodeReport()}
	return (&queryv1.Response{Result: result}).MarshalVT()
}
