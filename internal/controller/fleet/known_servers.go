package fleet

import (
	"slices"

	shardv1 "fathom.example/fathom/api/fathom/shard/v1"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

// NewServerConfig returns the configuration by which the membership records the servers of listLinked.
func NewServerConfig(trust *auth.Trust, listLinked func() []link.LinkedServer) *raftnode.ServerConfig {
	listServers := func(mustBeRunning bool) (servers []*shardv1.Server) {
		for _, linked := range listLinked() {
			if linked.IsRunning || !mustBeRunning {
				servers = append(servers, &shardv1.Server{
					Role: string(linked.Identity.Role), Name: linked.Identity.Name, IsStopped: linked.IsStopped,
					StartTimeUs: linked.StartTimeUs, ProcessId: linked.StartTimeUs, PolicyVersion: linked.Certificate.PolicyVersion,
				})
			}
		}
		return servers
	}
	return &raftnode.ServerConfig{
		ListObserved: func() []*shardv1.Server { return listServers(false) },
		ListRunning:  func() []*shardv1.Server { return listServers(true) },
		IsRetired: func(server *shardv1.Server) bool {
			return trust.IsVersionRevoked(GetServerIdentity(server), server.PolicyVersion)
		},
	}
}

// GetServerIdentity omits the cluster ID.
func GetServerIdentity(server *shardv1.Server) auth.Identity {
	return auth.Identity{Role: auth.Role(server.Role), Name: server.Name}
}

// ListAbsentServers returns the known frontends and gateways that are not among members. They may return at any time.
func (q *Querier) ListAbsentServers(members []link.Member) []*shardv1.Server {
	return slices.DeleteFunc(q.node.ListServers(), func(server *shardv1.Server) bool {
		name := GetServerIdentity(server).String()
		return slices.ContainsFunc(members, func(member link.Member) bool { return member.Identity.String() == name })
	})
}

// DescribeAbsentServers returns a sentence for each result of ListAbsentServers.
func (q *Querier) DescribeAbsentServers(members []link.Member) (sentences []string) {
	for _, server := range q.ListAbsentServers(members) {
		name := server.Role + " " + server.Name
		sentences = append(sentences, name+" is down (start it, or run `fathom certificate revoke "+name+"`)")
	}
	return sentences
}

// ListSilentGateways returns the names of the absent gateways that have announced no stop, and so may still forward.
func (q *Querier) ListSilentGateways() (names []string) {
	for _, server := range q.ListAbsentServers(q.Hub.ListMembers(auth.RoleGateway)) {
		if auth.Role(server.Role) == auth.RoleGateway && !server.IsStopped {
			names = append(names, server.Name)
		}
	}
	return names
}
