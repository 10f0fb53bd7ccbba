package frontend

import (
	"context"
	"slices"
	"sync"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/frontend/core"
)

func (h queryHandler) describeHostHealth(
	ctx context.Context, request *queryv1.HostHealthRequest,
) (*queryv1.HostHealthResponse, error) {
	slices.Sort(request.HostIds)
	var mutex sync.Mutex
	diskErrors := map[uint64]string{}
	hostIDs, err := h.listHosts(ctx, func(session *core.Session) bool {
		hostID, isConnected, diskError := session.GetHealth()
		_, isListed := slices.BinarySearch(request.HostIds, hostID)
		isRequested := isListed || len(request.HostIds) == 0
		if !isConnected || !isRequested {
			return false
		}
		if diskError != "" {
			mutex.Lock()
			defer mutex.Unlock()
			diskErrors[hostID] = diskError
		}
		return true
	})
	return &queryv1.HostHealthResponse{ConnectedHostIds: hostIDs, DiskErrors: diskErrors}, err
}
