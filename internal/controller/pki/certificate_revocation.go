package pki

import (
	"context"
	"slices"
	"time"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/raftnode"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

// setRevocation revokes the certificates of identity from before policy's version, and forgets expired revocations.
func setRevocation(policy *certificatev1.Policy, identity string) {
	policy.Revocations = slices.DeleteFunc(policy.Revocations, func(entry *certificatev1.Revocation) bool {
		return entry.Identity == identity || auth.IsRevocationExpired(entry)
	})
	revocation := &certificatev1.Revocation{Identity: identity, Version: policy.Version, Time: time.Now().Unix()}
	policy.Revocations = append(policy.Revocations, revocation)
}

// newPolicyChange returns the current policy with the next version, for the caller to edit and sign.
func (i *Issuer) newPolicyChange(ctx context.Context) (*commandv1.SetCertificatePolicy, error) {
	base, err := i.readPolicy(ctx)
	if err != nil {
		return nil, err
	}
	change := &commandv1.SetCertificatePolicy{Policy: base.CloneVT(), BaseVersion: base.Version}
	// The registry's version jumps at a restore, so the new policy is above any that a daemon has saved.
	i.Shards.System.Read(func(state machine.SystemState) {
		change.Policy.Version = max(base.Version, state.Registry.Replica().Version()) + 1
	})
	return change, nil
}

// proposePolicy saves change for no API call. It has no effect if another change has replaced its base version.
func (i *Issuer) proposePolicy(ctx context.Context, change *commandv1.SetCertificatePolicy) error {
	version, err := i.Shards.GetFeatureVersion()
	if err != nil {
		return apierror.ConvertWriteError(apierror.NewNotSaved(err))
	}
	_, err = i.Shards.Propose(ctx, model.SystemShard, apicall.MustMarshal(&commandv1.SystemCommand{
		FeatureVersion: uint32(version),
		Kind:           &commandv1.SystemCommand_SetCertificatePolicy{SetCertificatePolicy: change},
	}))
	return err
}

func (i *Issuer) signAndProposePolicy(ctx context.Context, change *commandv1.SetCertificatePolicy) error {
	if err := i.Authority.SignPolicy(change.Policy); err != nil {
		return err
	}
	return i.proposePolicy(ctx, change)
}

// RevokeIdentity returns nil once the policy revokes identity, or isNeeded is false. It calls isNeeded after it has
// read the policy that it replaces.
func (i *Issuer) RevokeIdentity(ctx context.Context, identity string, isNeeded func(*certificatev1.Policy) bool) error {
	for {
		change, err := i.newPolicyChange(ctx)
		if err != nil || !isNeeded(change.Policy) {
			return err
		}
		setRevocation(change.Policy, identity)
		if err := i.signAndProposePolicy(ctx, change); err != nil {
			return err
		}
		if i.Shards.System.GetCertificatePolicy().EqualVT(change.Policy) {
			return nil
		}
	}
}

// RevokeMember is raftnode.Config.BeforeRemoval. It never revokes a later member of the same name.
func (i *Issuer) RevokeMember(ctx context.Context, member raftnode.Member) error {
	identity := auth.Identity{Role: auth.RoleController, Name: member.Name}
	return i.RevokeIdentity(ctx, identity.String(), func(*certificatev1.Policy) bool {
		return slices.ContainsFunc(i.Shards.Node.Members(), func(other raftnode.Member) bool { return other.ID == member.ID })
	})
}
