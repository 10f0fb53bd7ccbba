package fleet

import (
	"context"
	"maps"
	"slices"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
)

// Values of fathomv1.Host.State, besides the underlay faults.
const (
	HostConnected    = "connected"
	HostDisconnected = "disconnected"
	HostDiskFailed   = "disk_failed"
	HostStateUnknown = "unknown"
)

// HostHealth is what the frontends know about their hosts.
type HostHealth struct {
	// Builds has every connected host. The value is zero if its frontend does not report builds.
	Builds                     map[uint64]feature.Build
	diskErrors, underlayFaults map[uint64]string
	// IsIncomplete is set if a frontend did not answer.
	IsIncomplete bool
}

// QueryHostHealth asks about hostIDs, or about all hosts if there are none.
func (q *Querier) QueryHostHealth(ctx context.Context, hostIDs []uint64) HostHealth {
	health := HostHealth{
		Builds: map[uint64]feature.Build{}, diskErrors: map[uint64]string{}, underlayFaults: map[uint64]string{},
	}
	query := &queryv1.Request_HostHealth{HostHealth: &queryv1.HostHealthRequest{HostIds: hostIDs}}
	for answer := range q.QueryMembers(ctx, auth.RoleFrontend, &queryv1.Request{Query: query}) {
		health.IsIncomplete = health.IsIncomplete || answer.Response == nil
		reported := answer.Response.GetHostHealth()
		for _, build := range reported.GetBuilds() {
			for _, hostID := range build.HostIds {
				health.Builds[hostID] = feature.DecodeBuild(build.Release, build.FeatureVersion)
			}
		}
		for _, hostID := range reported.GetConnectedHostIds() {
			if _, isKnown := health.Builds[hostID]; !isKnown {
				health.Builds[hostID] = feature.Build{}
			}
		}
		maps.Copy(health.underlayFaults, reported.GetUnderlayFaults())
		maps.Copy(health.diskErrors, reported.GetDiskErrors())
	}
	return health
}

// GetState returns the fathomv1.Host.State of a host.
func (h HostHealth) GetState(hostID uint64) string {
	_, isConnected := h.Builds[hostID]
	switch {
	case h.underlayFaults[hostID] != "":
		return h.underlayFaults[hostID]
	case h.diskErrors[hostID] != "":
		return HostDiskFailed
	case isConnected:
		return HostConnected
	case h.IsIncomplete:
		return HostStateUnknown
	default:
		return HostDisconnected
	}
}

// AddHostStates sets the fields of hosts that only their frontends know.
func (q *Querier) AddHostStates(ctx context.Context, hosts ...*fathomv1.Host) {
	if len(hosts) == 0 {
		// A query without IDs would list the whole fleet.
		return
	}
	var hostIDs []uint64
	for _, host := range hosts {
		hostIDs = append(hostIDs, host.Id)
	}
	health := q.QueryHostHealth(ctx, hostIDs)
	for _, host := range hosts {
		host.State = health.GetState(host.Id)
		host.Release = health.Builds[host.Id].Release
		host.DiskError = health.diskErrors[host.Id]
	}
}

// CountByRelease returns the number of connected hosts for each release.
func (h HostHealth) CountByRelease() (releases []*fathomv1.HostRelease) {
	hostCounts := map[string]uint64{}
	for _, build := range h.Builds {
		hostCounts[build.Release]++
	}
	for _, release := range slices.Sorted(maps.Keys(hostCounts)) {
		releases = append(releases, &fathomv1.HostRelease{Release: release, HostCount: hostCounts[release]})
	}
	return releases
}
