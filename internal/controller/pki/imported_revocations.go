package pki

import (
	"context"
	"slices"
	"time"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

const revocationImportInterval = 50 * time.Millisecond

// importRevocations keeps the certificate revocations of discarded histories in the policy, until ctx ends.
// The command that prepares an epoch cannot merge two policies, because it cannot sign the result.
func (i *Issuer) importRevocations(ctx context.Context) {
	for notify.Sleep(ctx, revocationImportInterval) == nil {
		// The next iteration retries after a failure.
		_ = i.mergeImportedRevocations(ctx)
	}
}

func (i *Issuer) mergeImportedRevocations(ctx context.Context) error {
	epoch := i.Shards.Node.ShardStatus(model.SystemShard).Applied.Epoch
	imported := i.filterRevocations(i.Shards.System.ListImportedRevocations())
	isChanged := len(imported) > 0
	if isChanged {
		_, isChanged = machine.MergeCertificateRevocations(i.AdoptPolicy().GetRevocations(), imported)
		// The policy in the credentials directory can be a newer one of another history.
		_, isLocalChanged := machine.MergeCertificateRevocations(i.Authority.GetPolicy().GetRevocations(), imported)
		isChanged = isChanged || isLocalChanged
	}
	if !isChanged {
		i.Shards.MarkPolicyMerged(epoch)
		return nil
	}
	change, err := i.newPolicyChange(ctx)
	if err != nil {
		return err
	}
	change.Policy.Revocations, _ = machine.MergeCertificateRevocations(change.Policy.Revocations, imported)
	return i.signAndProposePolicy(ctx, change)
}

// filterRevocations removes from imported those that have expired, and those of the controllers that the operator has kept.
func (i *Issuer) filterRevocations(imported []*certificatev1.Revocation) []*certificatev1.Revocation {
	if len(imported) == 0 {
		return nil
	}
	isMember := map[string]bool{}
	for _, member := range i.Shards.Node.Members() {
		isMember[auth.Identity{Role: auth.RoleController, Name: member.Name}.String()] = true
	}
	return slices.DeleteFunc(imported, func(revocation *certificatev1.Revocation) bool {
		return isMember[revocation.Identity] || auth.IsRevocationExpired(revocation)
	})
}
