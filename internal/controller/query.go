package controller

import (
	"context"
	"iter"
	"slices"
	"strconv"
	"sync"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// queryTimeout is how long a frontend or gateway may take to answer, beyond any wait that the query asks for.
	queryTimeout = time.Second
	// maxListedHosts bounds a list of pending or blocking hosts.
	maxListedHosts = 1000
)

// queryAnswer is one member's answer. response is nil if it gave none.
type queryAnswer struct {
	member   auth.Identity
	response *queryv1.Response
}

// queryMembers sends request to every responsive member with role, and yields an
// answer for every member as it arrives. Ending the iteration cancels the rest.
func (s *server) queryMembers(ctx context.Context, role auth.Role, request *queryv1.Request) iter.Seq[queryAnswer] {
	return func(yield func(queryAnswer) bool) {
		ctx, cancel := context.WithTimeout(ctx, queryTimeout+time.Duration(request.GetWait().GetTimeoutMs())*time.Millisecond)
		var queries sync.WaitGroup
		defer queries.Wait()
		defer cancel()
		encoded := mustMarshal(request)
		members := s.hub.ListMembers(role)
		answers := make(chan queryAnswer, len(members))
		for _, member := range members {
			queries.Go(func() {
				answer := queryAnswer{member: member.Identity}
				if member.IsResponsive() {
					response := &queryv1.Response{}
					if body, err := s.hub.Query(ctx, member.Identity, encoded); err == nil && response.UnmarshalVT(body) == nil {
						answer.response = response
					}
				}
				answers <- answer
			})
		}
		for range members {
			if !yield(<-answers) {
				return
			}
		}
	}
}

// queryHost returns the answer of the frontend that last heard from a host, or an empty answer.
func (s *server) queryHost(ctx context.Context, hostID uint64) (latest queryAnswer) {
	request := &queryv1.Request{Query: &queryv1.Request_Host{Host: &queryv1.HostRequest{HostId: hostID}}}
	for answer := range s.queryMembers(ctx, auth.RoleFrontend, request) {
		session := answer.response.GetHost()
		if session.GetKnown() && (latest.response == nil || session.GetLastContactAgeMs() < latest.response.GetHost().GetLastContactAgeMs()) {
			latest = answer
		}
	}
	return latest
}

// getStalenessMs returns the age of the oldest state among this controller and answers.
func (s *server) getStalenessMs(answers ...queryAnswer) uint64 {
	stalenessMs := uint64(s.getClusterStaleness().Milliseconds())
	for _, answer := range answers {
		stalenessMs = max(stalenessMs, uint64(answer.response.GetStalenessMs()))
	}
	return stalenessMs
}

// refreshIfPossible lets a diagnostic see every acknowledged write while there is a quorum.
func (s *server) refreshIfPossible(ctx context.Context) {
	// Without a quorum this fails at once, and the response states its staleness.
	_ = s.waitForAllShards(ctx)
}

// readShardOfID calls read with the state of the tenant shard that issued id, if there is one.
func (s *server) readShardOfID(id uint64, read func(machine.TenantState)) {
	if shardIndex := model.ShardOfID(id); shardIndex != model.SystemShard && shardIndex < len(s.tenantShards) {
		s.tenantShards[shardIndex].Read(read)
	}
}

// formatName returns name, or "#" and the ID for a resource that no longer exists. ID 0 gives "".
func formatName(name string, id uint64) string {
	if name == "" && id != 0 {
		return "#" + strconv.FormatUint(id, 10)
	}
	return name
}

func (s *server) getTenantName(tenantID uint64) (name string) {
	s.readShardOfID(tenantID, func(state machine.TenantState) { name = state.Catalog.TenantName(tenantID) })
	return formatName(name, tenantID)
}

func (s *server) getPortName(portID uint64) (name string) {
	s.readShardOfID(portID, func(state machine.TenantState) { name = state.Catalog.PortName(portID) })
	return formatName(name, portID)
}

// getHostName returns "" unless caller is an operator.
func (s *server) getHostName(caller caller, hostID uint64) string {
	if !caller.isOperator() {
		return ""
	}
	var host model.Host
	s.system.Read(func(state machine.SystemState) { host, _ = state.Registry.Replica().Host(hostID) })
	return formatName(host.Name, hostID)
}

// hostSet is a set of host IDs.
type hostSet map[uint64]struct{}

func (h hostSet) add(hostIDs ...uint64) {
	for _, hostID := range hostIDs {
		h[hostID] = struct{}{}
	}
}

func (h hostSet) remove(hostIDs ...uint64) {
	for _, hostID := range hostIDs {
		delete(h, hostID)
	}
}

// listHostNames returns the first maxListedHosts names of hosts, or none unless caller is an operator.
func (s *server) listHostNames(caller caller, hosts hostSet) (names []string) {
	if !caller.isOperator() {
		return nil
	}
	for hostID := range hosts {
		names = append(names, s.getHostName(caller, hostID))
	}
	slices.Sort(names)
	return names[:min(len(names), maxListedHosts)]
}
