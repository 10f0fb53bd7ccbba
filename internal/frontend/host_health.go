package frontend

import (
	"context"
	"slices"
	"sync"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/frontend/core"
	"fathom.example/fathom/internal/model/feature"
)

func (h queryHandler) describeHostHealth(
	ctx context.Context, request *queryv1.HostHealthRequest,
) (*queryv1.HostHealthResponse, error) {
	slices.Sort(request.HostIds)
	var mutex sync.Mutex
	response := &queryv1.HostHealthResponse{DiskErrors: map[uint64]string{}, UnderlayFaults: map[uint64]string{}}
	hostIDsByBuild := map[feature.Build][]uint64{}
	connectedHostIDs, err := h.listHosts(ctx, func(session *core.Session) bool {
		hostID := session.HostID()
		health, isConnected := session.GetHealth()
		_, isListed := slices.BinarySearch(request.HostIds, hostID)
		isRequested := isListed || len(request.HostIds) == 0
		if !isConnected || !isRequested {
			return false
		}
		mutex.Lock()
		defer mutex.Unlock()
		hostIDsByBuild[health.Build] = append(hostIDsByBuild[health.Build], hostID)
		if health.UnderlayFault != "" {
			response.UnderlayFaults[hostID] = health.UnderlayFault
		}
		if health.DiskError != "" {
			response.DiskErrors[hostID] = health.DiskError
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	response.ConnectedHostIds = connectedHostIDs
	for build, hostIDs := range hostIDsByBuild {
		response.Builds = append(response.Builds,
			&queryv1.HostBuild{FeatureVersion: uint32(build.Version), Release: build.Release, HostIds: hostIDs})
	}
	return response, nil
}
