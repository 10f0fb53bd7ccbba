package fleet

import (
	"context"
	"slices"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

// ListRunningServers returns commandv1.ShardAnswer.RunningServers for the controller of hub.
func ListRunningServers(hub *link.Hub) (keys []string) {
	for _, server := range hub.ListLinkedServers() {
		if server.IsRunning {
			keys = append(keys, server.Identity.String())
		}
	}
	return keys
}

// QueryRunningServers returns a function that reports whether any controller that answers hears a frontend or gateway. One
// controller is not enough, because it may be cut from that server. The error is that of ctx.
func QueryRunningServers(ctx context.Context, set *shards.Set, hub *link.Hub) (isRunning func(role, name string) bool, err error) {
	// A controller that has just started hears no server yet, and the others may have started with it.
	for !hub.IsWarm() {
		if err := notify.Sleep(ctx, serverListInterval); err != nil {
			return nil, err
		}
	}
	// With TenantUsage, a controller of release 5 does not take the query for one about a tenant shard.
	query := apicall.MustMarshal(&commandv1.ShardQuery{RunningServers: true, TenantUsage: true})
	answers := shards.QueryControllers(set.Node, func(controller raftnode.Member) (*commandv1.ShardAnswer, error) {
		answer := &commandv1.ShardAnswer{}
		if controller.Name == set.ControllerName {
			return answer, nil
		}
		encoded, err := set.Node.CallMember(ctx, controller, query)
		if err != nil {
			return nil, err
		}
		return answer, answer.UnmarshalVT(encoded)
	})
	keys := ListRunningServers(hub)
	for _, answer := range answers {
		keys = append(keys, answer.GetRunningServers()...)
	}
	return func(role, name string) bool {
		return slices.Contains(keys, auth.Identity{Role: auth.Role(role), Name: name}.String())
	}, ctx.Err()
}
