package server

import (
	"context"
	"fmt"
	"net"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/wire/wiretest"
)

// With one read barrier for each of stepCount steps, a call would outlast clusterTimeout.
func TestCallsOfADistantControllerNeedNoReadBarrierPerStep(t *testing.T) {
	const roundTrip = 400 * time.Millisecond
	const stepCount = int(2 * clusterTimeout / roundTrip)
	var delay atomic.Int64
	controllers := startWrappedControllers(t, 3, func(listener net.Listener) net.Listener {
		return wiretest.NewDelayingListener(listener, &delay)
	})
	commitFirstEntry(t, controllers[0])
	shards := controllers[slices.IndexFunc(controllers, func(shards *Shards) bool {
		return !shards.node.ShardStatus(model.SystemShard).IsLeader
	})]
	service := &networkService{
		shards:        shards,
		writes:        newTestPipeline(shards),
		authenticator: &authenticator{shards: shards, trust: shards.trust},
		forwarder:     &forwarder{shards: shards},
	}
	go service.writes.runProposers(t.Context())
	newContext := func(t *testing.T) context.Context {
		ctx, cancel := context.WithTimeout(t.Context(), clusterTimeout)
		t.Cleanup(cancel)
		return newCallContext(ctx, token.InitialID)
	}
	createTenant := func() error {
		_, err := service.Write(newContext(t), newTenantCreation("acme"))
		return err
	}
	retryCall(t, createTenant)
	delay.Store(int64(roundTrip / 2))
	// The controllers adapt their timeouts to the round trip meanwhile.
	for range 2 {
		retryCall(t, createTenant)
	}

	t.Run("List", func(t *testing.T) {
		listSlowly := func(*catalog.Shard, string, catalog.Page) ([]*fathomv1.Port, string, error) {
			time.Sleep(maxReadStepDuration)
			return []*fathomv1.Port{{}}, "next", nil
		}
		ctx := newContext(t)
		retryCall(t, func() error {
			_, err := listResources(ctx, shards, &fathomv1.ListRequest{Tenant: "acme", PageSize: uint32(stepCount)}, listSlowly)
			return err
		})
	})

	t.Run("StreamWrites", func(t *testing.T) {
		_, handler := fathomv1connect.NewNetworkServiceHandler(service)
		server := httptest.NewUnstartedServer(renewConnections(handler))
		server.EnableHTTP2 = true
		server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(newCallContext(ctx, token.InitialID), chargedBodyKey{}, &chargedBody{})
		}
		server.StartTLS()
		t.Cleanup(server.Close)
		stream, err := fathomv1connect.NewNetworkServiceClient(server.Client(), server.URL).StreamWrites(newContext(t))
		require.NoError(t, err)
		for index := range stepCount {
			write := &fathomv1.StreamedWrite{Request: newTenantCreation(fmt.Sprint("tenant-", index))}
			require.NoError(t, stream.Send(&fathomv1.StreamWritesRequest{Writes: []*fathomv1.StreamedWrite{write}}))
		}
		require.NoError(t, stream.CloseRequest())
		for resultCount := 0; resultCount < stepCount; {
			response, err := stream.Receive()
			require.NoError(t, err)
			resultCount += len(response.Results)
		}
	})
}
