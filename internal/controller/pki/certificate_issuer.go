package pki

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/renewal"
)

// Issuer signs certificates under the policy in the system shard.
type Issuer struct {
	Shards      *shards.Set
	Authority   *auth.Authority
	Credentials *auth.Credentials
}

// AdoptPolicy gives the authority the system shard's newest key and policy, and returns that policy.
func (i *Issuer) AdoptPolicy() (policy *certificatev1.Policy) {
	var key []byte
	i.Shards.System.Read(func(state machine.SystemState) {
		policy = state.Registry.Replica().PacketKeys().GetCertificatePolicy()
		key = state.AuthorityKey
	})
	if err := errors.Join(i.Authority.AddKey(key), i.Authority.UpdatePolicy(policy)); err != nil {
		slog.Error("cannot adopt the certificate policy", "error", err)
	}
	return policy
}

// readPolicy returns a policy that has every change that was acknowledged before the call. After a restore,
// the one from the credentials directory can be newer than the system shard's.
func (i *Issuer) readPolicy(ctx context.Context) (*certificatev1.Policy, error) {
	if err := i.Shards.WaitForShard(ctx, model.SystemShard); err != nil {
		return nil, err
	}
	i.AdoptPolicy()
	return i.Authority.GetPolicy(), nil
}

// maintainOwnCertificate needs no quorum, so a controller whose certificate has expired can still start.
func (i *Issuer) maintainOwnCertificate(ctx context.Context) {
	renewal.Run(ctx, &renewal.Renewer{
		Credentials: i.Credentials,
		GetPolicy:   i.AdoptPolicy,
		Renew: func(_ context.Context, current *x509.Certificate) ([]byte, error) {
			return i.Authority.RenewCertificate(current)
		},
		MayPeersLackPolicy: i.mayPeersLackPolicy,
	})
}

// mayPeersLackPolicy reports whether an authority's activation is in a replica that has not served. After a restore,
// the other controllers may learn of that authority only from this one. But one that has renewed may have retired the
// previous authority, and then refuses this controller's certificate.
func (i *Issuer) mayPeersLackPolicy() bool {
	return i.Shards.System.GetCertificatePolicy().GetSigningIndex() > 0 && i.Shards.CheckServing(model.SystemShard) != nil &&
		!i.Credentials.Trust().HasSeenRenewedController()
}

// RenewCertificate is the renewal.RenewFunc for other processes.
func (i *Issuer) RenewCertificate(_ context.Context, current *x509.Certificate) ([]byte, error) {
	if err := i.Shards.CheckServing(model.SystemShard); err != nil {
		return nil, err
	}
	i.AdoptPolicy()
	return i.renewIfValidAt(current, auth.GetPeerVerificationTime(current))
}

func (i *Issuer) renewIfValidAt(current *x509.Certificate, validTime time.Time) ([]byte, error) {
	identity, err := i.Authority.VerifyCertificateAt(current, validTime, auth.RoleFrontend, auth.RoleGateway,
		auth.RoleHost)
	if err != nil {
		return nil, err
	}
	if identity.Role == auth.RoleHost {
		hostID, _ := strconv.ParseUint(identity.Name, 10, 64)
		if host := i.Shards.System.FindHostByID(hostID); host.ID == 0 || host.Fenced {
			return nil, fmt.Errorf("%s is fenced or deleted", identity)
		}
	}
	return i.Authority.RenewCertificate(current)
}
