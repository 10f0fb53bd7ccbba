package server

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/network/auth"
)

// Values of fathomv1.Host.State.
const (
	hostConnected    = "connected"
	hostDisconnected = "disconnected"
	hostDiskFailed   = "disk_failed"
	hostStateUnknown = "unknown"
)

// hostHealth is what the frontends know about their hosts.
type hostHealth struct {
	connected  hostSet
	diskErrors map[uint64]string
	// isIncomplete is set if a frontend did not answer.
	isIncomplete bool
}

// queryHostHealth asks about hostIDs, or about all hosts if there are none.
func (q *memberQuerier) queryHostHealth(ctx context.Context, hostIDs []uint64) hostHealth {
	health := hostHealth{connected: hostSet{}, diskErrors: map[uint64]string{}}
	query := &queryv1.Request_HostHealth{HostHealth: &queryv1.HostHealthRequest{HostIds: hostIDs}}
	for answer := range q.queryMembers(ctx, auth.RoleFrontend, &queryv1.Request{Query: query}) {
		health.isIncomplete = health.isIncomplete || answer.response == nil
		health.connected.add(answer.response.GetHostHealth().GetConnectedHostIds()...)
		maps.Copy(health.diskErrors, answer.response.GetHostHealth().GetDiskErrors())
	}
	return health
}

func (h hostHealth) getState(hostID uint64) string {
	_, isConnected := h.connected[hostID]
	switch {
	case h.diskErrors[hostID] != "":
		return hostDiskFailed
	case isConnected:
		return hostConnected
	case h.isIncomplete:
		return hostStateUnknown
	default:
		return hostDisconnected
	}
}

// addHostStates sets the state and the disk error of hosts.
func (q *memberQuerier) addHostStates(ctx context.Context, hosts ...*fathomv1.Host) {
	if len(hosts) == 0 {
		// A query without IDs would list the whole fleet.
		return
	}
	var hostIDs []uint64
	for _, host := range hosts {
		hostIDs = append(hostIDs, host.Id)
	}
	health := q.queryHostHealth(ctx, hostIDs)
	for _, host := range hosts {
		host.State = health.getState(host.Id)
		host.DiskError = health.diskErrors[host.Id]
	}
}

// addHostProblems counts the connected hosts, and names those that are neither healthy nor fenced.
func (s *diagnosticService) addHostProblems(ctx context.Context, response *fathomv1.GetStatusResponse) {
	health := s.members.queryHostHealth(ctx, nil)
	response.ConnectedHostCount = uint64(len(health.connected))
	namesByState := map[string][]string{}
	s.shards.system.Read(func(system machine.SystemState) {
		for host := range system.Registry.Replica().Hosts() {
			if state := health.getState(host.ID); state != hostConnected && !host.Fenced {
				namesByState[state] = append(namesByState[state], host.Name)
			}
		}
	})
	descriptions := map[string]string{
		hostDisconnected: "are disconnected",
		hostDiskFailed:   "cannot write their disk",
		hostStateUnknown: "are not connected to a frontend that answers",
	}
	for _, state := range slices.Sorted(maps.Keys(namesByState)) {
		names := namesByState[state]
		examples := strings.Join(names[:min(len(names), maxNamesInError)], ", ")
		problem := fmt.Sprintf("%d hosts %s: %s", len(names), descriptions[state], examples)
		response.Problems = append(response.Problems, problem)
	}
}
