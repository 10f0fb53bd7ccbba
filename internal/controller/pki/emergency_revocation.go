package pki

import (
	"context"
	"slices"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/network/renewal"
)

// PublishEmergencyRevocation returns an error if revoked was the emergency token and a controller may still accept it.
func (i *Issuer) PublishEmergencyRevocation(ctx context.Context, revoked *fathomv1.Token) error {
	if !token.IsPermanentOperator(revoked) || revoked.GetId() > access.GetEmergencyToken(i.Shards).GetId() {
		return nil
	}
	identity := access.FormatTokenIdentity(revoked.GetId())
	err := i.RevokeIdentity(ctx, identity, func(policy *certificatev1.Policy) bool {
		return !access.IsRevokedByPolicy(i.Shards, policy, revoked.GetId())
	})
	if err != nil {
		return err
	}
	version := i.AdoptPolicy().GetVersion()
	waitContext, cancel := context.WithTimeout(ctx, 5*renewal.CheckInterval)
	defer cancel()
	members := i.Shards.Node.Members()
	pendingNames := make([]string, len(members))
	var calls errgroup.Group
	for index, member := range members {
		calls.Go(func() error {
			err := i.waitForPolicy(waitContext, shards.DecodeMetadata(member).FeedAddress, version)
			if err != nil {
				pendingNames[index] = member.Name
			}
			return err
		})
	}
	if calls.Wait() == nil {
		return nil
	}
	return apierror.New(connect.CodeFailedPrecondition,
		"name %q: the revocation is saved, but %v did not confirm it, and may answer the token's diagnostic calls "+
			"until they reach a quorum",
		revoked.GetName(), slices.DeleteFunc(pendingNames, func(name string) bool { return name == "" }))
}

// waitForPolicy returns nil once the server at address has saved a policy of at least version.
func (i *Issuer) waitForPolicy(ctx context.Context, address string, version uint64) error {
	for {
		inspection, err := renewal.Client{Credentials: i.Credentials}.InspectServer(ctx, address)
		if err == nil && inspection.GetPolicyVersion() >= version {
			return nil
		}
		if err := notify.Sleep(ctx, renewal.CheckInterval/10); err != nil {
			return err
		}
	}
}
