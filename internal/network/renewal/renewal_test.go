package renewal

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

func TestCertificatesStayValidDespiteAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := auth.NewAuthority()
		require.NoError(t, err)
		authority.Lifetime = time.Hour
		startTime := time.Now()
		var renewers []*Renewer
		for range 5 {
			credentials, err := authority.IssueCredentials(auth.RoleHost, "1")
			require.NoError(t, err)
			renew := func(_ context.Context, current *x509.Certificate) ([]byte, error) {
				if elapsed := time.Since(startTime); time.Hour < elapsed && elapsed < 75*time.Minute {
					return nil, errors.New("outage")
				}
				return authority.RenewCertificate(current)
			}
			renewers = append(renewers, &Renewer{Credentials: credentials, GetPolicy: authority.GetPolicy, Renew: renew})
		}
		go Run(t.Context(), renewers...)
		for range 180 {
			time.Sleep(time.Minute)
			for _, renewer := range renewers {
				require.NoError(t, renewer.Credentials.CheckValidity())
			}
		}
		expireTimes := map[time.Time]bool{}
		for _, renewer := range renewers {
			expireTimes[renewer.Credentials.Certificate().NotAfter] = true
		}
		require.Greater(t, len(expireTimes), 1, "the renewals have no jitter")
	})
}

func TestRevocationCoversARenewalByAStaleController(t *testing.T) {
	authority, err := auth.NewAuthority()
	require.NoError(t, err)
	credentials, err := authority.IssueCredentials(auth.RoleGateway, "gateway-1")
	require.NoError(t, err)
	policy := authority.GetPolicy().CloneVT()
	policy.Version = 7
	policy.Revocations = []*certificatev1.Revocation{{Identity: "gateway/gateway-1", Version: 7}}
	require.ErrorContains(t, authority.UpdatePolicy(policy), "no trusted authority")
	foreign, err := auth.NewAuthority()
	require.NoError(t, err)
	forged := &certificatev1.Policy{Version: 8, Authorities: foreign.GetPolicy().Authorities}
	require.NoError(t, foreign.SignPolicy(forged))
	require.ErrorContains(t, authority.UpdatePolicy(forged), "no trusted authority")
	require.NoError(t, authority.SignPolicy(policy))
	require.NoError(t, authority.UpdatePolicy(policy))

	require.ErrorContains(t, credentials.CheckValidity(), "revoked")
	renewed, err := authority.RenewCertificate(credentials.Certificate())
	require.NoError(t, err)
	require.ErrorContains(t, credentials.ReplaceCertificate(renewed), "revoked")
	reissued, err := authority.IssueCredentials(auth.RoleGateway, "gateway-1")
	require.NoError(t, err)
	require.NoError(t, reissued.CheckValidity())
}

// newFutureCredentials returns credentials that were issued while the clock was 230 days ahead.
func newFutureCredentials(t *testing.T, role auth.Role) (authority *auth.Authority, credentials *auth.Credentials) {
	// Each bubble's clock starts at the same time.
	synctest.Test(t, func(t *testing.T) {
		authority = authtest.NewAuthority(t)
		time.Sleep(230 * 24 * time.Hour)
		credentials = authtest.IssueCredentials(t, authority, role, "1")
	})
	return authority, credentials
}

func TestCertificateThatIsNotYetValidIsRenewed(t *testing.T) {
	authority, credentials := newFutureCredentials(t, auth.RoleGateway)
	synctest.Test(t, func(t *testing.T) {
		require.Error(t, credentials.CheckValidity())
		renew := func(_ context.Context, current *x509.Certificate) ([]byte, error) {
			// The request needs a handshake.
			peerConfig := authtest.IssueCredentials(t, authority, auth.RoleController, "1").NewMutualConfig("", auth.RoleGateway)
			if err := peerConfig.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{current}}); err != nil {
				return nil, err
			}
			return authority.RenewCertificate(current)
		}
		go Run(t.Context(), &Renewer{Credentials: credentials, GetPolicy: authority.GetPolicy, Renew: renew})
		time.Sleep(2 * CheckInterval)
		require.NoError(t, credentials.CheckValidity())
	})
}

func TestRenewalsThatDoNotHelpBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority := authtest.NewAuthority(t)
		credentials := authtest.IssueCredentials(t, authority, auth.RoleHost, "1")
		time.Sleep(230 * 24 * time.Hour)
		var renewalCount atomic.Int32
		// The signer's clock is 230 days behind this process's.
		renew := func(_ context.Context, current *x509.Certificate) ([]byte, error) {
			renewalCount.Add(1)
			return current.Raw, nil
		}
		go Run(t.Context(), &Renewer{Credentials: credentials, GetPolicy: authority.GetPolicy, Renew: renew})
		time.Sleep(time.Hour)
		require.InDelta(t, 25, renewalCount.Load(), 15)
	})
}
