package renewal

import (
	"context"
	"crypto/x509"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestBlockedRenewerStillAdoptsARevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := authtest.NewAuthority(t)
		credentials := authtest.IssueCredentials(t, authority, auth.RoleHost, "1")
		peer, revocation := authtest.PrepareRevocation(t, authority)
		time.Sleep(auth.CertificateLifetime * 3 / 4)
		var received atomic.Pointer[certificatev1.Policy]
		go Run(t.Context(), &Renewer{
			Credentials: credentials, GetPolicy: received.Load,
			Renew: func(ctx context.Context, _ *x509.Certificate) ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			},
		})
		synctest.Wait()
		received.Store(revocation)
		time.Sleep(3 * CheckInterval)
		require.True(t, peer.IsInvalid())
	})
}
