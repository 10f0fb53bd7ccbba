package wire

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestListenerRecordsTheRefusalsOfEitherEnd(t *testing.T) {
	protocol := Protocol{Name: "fathom-test/1", MaxFrameSize: 100}
	authority := authtest.NewAuthority(t)
	for expectedReason, client := range map[string]*Endpoint{
		"expected one of the roles": NewEndpoint(authtest.IssueCredentials(t, authority, auth.RoleHost, "256"), protocol, auth.RoleController),
		"the peer refuses this process's certificate": NewEndpoint(
			authtest.IssueCredentials(t, authtest.NewAuthority(t), auth.RoleGateway, "gateway-1"), protocol, auth.RoleController),
	} {
		t.Run(expectedReason, func(t *testing.T) {
			t.Parallel()
			listener, err := Listen("127.0.0.1:0")
			require.NoError(t, err)
			credentials := authtest.IssueCredentials(t, authority, auth.RoleController, "controller-1")
			var serving sync.WaitGroup
			t.Cleanup(serving.Wait)
			serving.Go(func() {
				_ = NewEndpoint(credentials, protocol, auth.RoleGateway).Serve(t.Context(), listener, func(context.Context, *Conn) {})
			})
			require.EventuallyWithT(t, func(collect *assert.CollectT) {
				if conn, err := client.Dial(t.Context(), listener.Addr().String()); err == nil {
					assert.Error(collect, conn.ReadMessage(&feedv1.Answer{}))
					conn.Close()
				}
				refusals := credentials.Refusals.ListRefusals()
				require.Len(collect, refusals, 1)
				require.Equal(collect, "127.0.0.1", refusals[0].Address.String())
				require.Contains(collect, refusals[0].Reason, expectedReason)
			}, time.Minute, 50*time.Millisecond)
		})
	}
}
