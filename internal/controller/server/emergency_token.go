package server

// A controller without a quorum cannot know which tokens have been revoked. It therefore accepts only the emergency
// token, which is the oldest operator token with full access and no expiry. The revocation of that one succeeds only
// once every controller has it in the certificate policy, which outlasts a rollback of the data directory.

import (
	"context"
	"slices"
	"strconv"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/renewal"
)

// tokenIdentityPrefix precedes the ID of a token in the certificate policy's revocations.
const tokenIdentityPrefix = "token/"

func formatTokenIdentity(tokenID uint64) string {
	return tokenIdentityPrefix + strconv.FormatUint(tokenID, 10)
}

func (s *Shards) getEmergencyToken() (found *fathomv1.Token) {
	s.system.Read(func(state machine.SystemState) { found = state.Tokens.GetOldestPermanentOperator() })
	return found
}

// isRevokedByPolicy ignores a revocation from before the epoch of the token table. That table has it too, unless the
// operator has accepted its loss. Policy versions jump to the epoch.
func (s *Shards) isRevokedByPolicy(policy *certificatev1.Policy, tokenID uint64) bool {
	index := findRevocation(policy, formatTokenIdentity(tokenID))
	return index >= 0 && policy.Revocations[index].Version >= s.system.GetTokenEpoch()
}

// prepareDiagnosis is prepareTokens for a call that needs no quorum, on a controller without recent contact with one.
func (a *authenticator) prepareDiagnosis(ctx context.Context, tokenID uint64) error {
	a.shards.system.PreviewEpoch(a.shards.node.GetEpochPayloads())
	if a.shards.isRevokedByPolicy(a.trust.GetPolicy(), tokenID) {
		return errInvalidToken
	}
	emergency := a.shards.getEmergencyToken()
	if emergency.GetId() == tokenID {
		// A controller that resumes after a pause has a quorum, although its last contact is old.
		_ = a.shards.readBarrier(ctx, model.SystemShard)
		return ctx.Err()
	}
	if err := a.shards.waitForShard(ctx, model.SystemShard); err != nil {
		cause := machine.ConvertError(err)
		return newError(cause.Code(), "%s; only the token %q works without a quorum", cause.Message(), emergency.GetName())
	}
	return nil
}

// publishEmergencyRevocation returns an error if revoked was the emergency token and a controller may still accept it.
func (s *clusterService) publishEmergencyRevocation(ctx context.Context, revoked *fathomv1.Token) error {
	if !token.IsPermanentOperator(revoked) || revoked.GetId() > s.shards.getEmergencyToken().GetId() {
		return nil
	}
	identity := formatTokenIdentity(revoked.GetId())
	err := s.issuer.revokeIdentity(ctx, identity, func(policy *certificatev1.Policy) bool {
		return !s.shards.isRevokedByPolicy(policy, revoked.GetId())
	})
	if err != nil {
		return err
	}
	version := s.issuer.adoptPolicy().GetVersion()
	waitContext, cancel := context.WithTimeout(ctx, 5*renewal.CheckInterval)
	defer cancel()
	members := s.shards.node.Members()
	pendingNames := make([]string, len(members))
	var calls errgroup.Group
	for index, member := range members {
		calls.Go(func() error {
			err := s.issuer.waitForPolicy(waitContext, decodeMetadata(member).FeedAddress, version)
			if err != nil {
				pendingNames[index] = member.Name
			}
			return err
		})
	}
	if calls.Wait() == nil {
		return nil
	}
	return newError(connect.CodeFailedPrecondition,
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
