package server

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// Values of fathomv1.Host.State, besides the underlay faults.
const (
	hostConnected    = "connected"
	hostDisconnected = "disconnected"
	hostDiskFailed   = "disk_failed"
	hostStateUnknown = "unknown"
)

// hostHealth is what the frontends know about their hosts.
type hostHealth struct {
	// builds has every connected host. The value is zero if its frontend does not report builds.
	builds                     map[uint64]feature.Build
	diskErrors, underlayFaults map[uint64]string
	// isIncomplete is set if a frontend did not answer.
	isIncomplete bool
}

// queryHostHealth asks about hostIDs, or about all hosts if there are none.
func (q *memberQuerier) queryHostHealth(ctx context.Context, hostIDs []uint64) hostHealth {
	health := hostHealth{
		builds: map[uint64]feature.Build{}, diskErrors: map[uint64]string{}, underlayFaults: map[uint64]string{},
	}
	query := &queryv1.Request_HostHealth{HostHealth: &queryv1.HostHealthRequest{HostIds: hostIDs}}
	for answer := range q.queryMembers(ctx, auth.RoleFrontend, &queryv1.Request{Query: query}) {
		health.isIncomplete = health.isIncomplete || answer.response == nil
		reported := answer.response.GetHostHealth()
		for _, build := range reported.GetBuilds() {
			for _, hostID := range build.HostIds {
				health.builds[hostID] = feature.DecodeBuild(build.Release, build.FeatureVersion)
			}
		}
		for _, hostID := range reported.GetConnectedHostIds() {
			if _, isKnown := health.builds[hostID]; !isKnown {
				health.builds[hostID] = feature.Build{}
			}
		}
		maps.Copy(health.underlayFaults, reported.GetUnderlayFaults())
		maps.Copy(health.diskErrors, reported.GetDiskErrors())
	}
	return health
}

func (h hostHealth) getState(hostID uint64) string {
	_, isConnected := h.builds[hostID]
	switch {
	case h.underlayFaults[hostID] != "":
		return h.underlayFaults[hostID]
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

// addHostStates sets the fields of hosts that only their frontends know.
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
		host.Release = health.builds[host.Id].Release
		host.DiskError = health.diskErrors[host.Id]
	}
}

// countByRelease returns the number of connected hosts for each release.
func (h hostHealth) countByRelease() (releases []*fathomv1.HostRelease) {
	hostCounts := map[string]uint64{}
	for _, build := range h.builds {
		hostCounts[build.Release]++
	}
	for _, release := range slices.Sorted(maps.Keys(hostCounts)) {
		releases = append(releases, &fathomv1.HostRelease{Release: release, HostCount: hostCounts[release]})
	}
	return releases
}

// addHostProblems names the hosts that are neither healthy nor fenced.
func (s *diagnosticService) addHostProblems(health hostHealth, response *fathomv1.GetStatusResponse) {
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

		sessioncodec.UnderlayNoGateway:          "get no answer from any gateway",
		sessioncodec.UnderlayAddressUnreachable: "cannot be reached by gateways at their enrolled underlay address",
		sessioncodec.UnderlayMTUTooSmall:        fmt.Sprint("have a path whose MTU is below ", response.UnderlayMtu),
	}
	for _, state := range slices.Sorted(maps.Keys(namesByState)) {
		names := namesByState[state]
		problem := fmt.Sprintf("%d hosts %s: %s", len(names), cmp.Or(descriptions[state], state), joinExamples(names))
		response.Problems = append(response.Problems, problem)
	}
}

// joinExamples lists the first of names.
func joinExamples(names []string) string {
	return strings.Join(names[:min(len(names), maxNamesInError)], ", ")
}
