package access

// A controller without a quorum cannot know which tokens have been revoked. It therefore accepts only the emergency
// token, which is the oldest operator token with full access and no expiry. The revocation of that one succeeds only
// once every controller has it in the certificate policy, which outlasts a rollback of the data directory.

import (
	"context"
	"slices"
	"strconv"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model"
)

// TokenIdentityPrefix precedes the ID of a token in the certificate policy's revocations.
const TokenIdentityPrefix = "token/"

// FormatTokenIdentity returns the identity under which the certificate policy revokes a token.
func FormatTokenIdentity(tokenID uint64) string {
	return TokenIdentityPrefix + strconv.FormatUint(tokenID, 10)
}

// GetEmergencyToken returns the emergency token of the local token table, or nil.
func GetEmergencyToken(set *shards.Set) (found *fathomv1.Token) {
	set.System.Read(func(state machine.SystemState) { found = state.Tokens.GetOldestPermanentOperator() })
	return found
}

// IsRevokedByPolicy ignores a revocation from before the epoch of the token table. That table has it too, unless the
// operator has accepted its loss. Policy versions jump to the epoch.
func IsRevokedByPolicy(set *shards.Set, policy *certificatev1.Policy, tokenID uint64) bool {
	index := findRevocation(policy, FormatTokenIdentity(tokenID))
	return index >= 0 && policy.Revocations[index].Version >= set.System.GetTokenEpoch()
}

// prepareDiagnosis is prepareTokens for a call that needs no quorum, on a controller without recent contact with one.
func (a *Authenticator) prepareDiagnosis(ctx context.Context, tokenID uint64) error {
	a.shards.System.PreviewEpoch(a.shards.Node.GetEpochPayloads())
	if IsRevokedByPolicy(a.shards, a.trust.GetPolicy(), tokenID) {
		return errInvalidToken
	}
	emergency := GetEmergencyToken(a.shards)
	if emergency.GetId() == tokenID {
		// A controller that resumes after a pause has a quorum, although its last contact is old.
		_ = a.shards.ReadBarrier(ctx, model.SystemShard)
		return ctx.Err()
	}
	if err := a.shards.WaitForShard(ctx, model.SystemShard); err != nil {
		cause := machine.ConvertError(err)
		return apierror.New(cause.Code(), "%s; only the token %q works without a quorum", cause.Message(), emergency.GetName())
	}
	return nil
}

func findRevocation(policy *certificatev1.Policy, identity string) int {
	return slices.IndexFunc(
		policy.Revocations, func(entry *certificatev1.Revocation) bool { return entry.Identity == identity },
	)
}
