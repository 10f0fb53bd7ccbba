package server

import (
	"context"
	"slices"
	"time"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/auth"
)

const revocationImportInterval = 50 * time.Millisecond

// importRevocations keeps the certificate revocations of discarded histories in the policy, until ctx ends.
// The command that prepares an epoch cannot merge two policies, because it cannot sign the result.
func (i *Issuer) importRevocations(ctx context.Context) {
	for notify.Sleep(ctx, revocationImportInterval) == nil {
		imported := i.listImportedRevocations()
		if len(imported) == 0 || i.Shards.system.GetFeatureVersion() < feature.Version2 ||
			i.Shards.checkQuorumContact(model.SystemShard) != nil {
			continue
		}
		if _, isChanged := machine.MergeCertificateRevocations(i.adoptPolicy().GetRevocations(), imported); !isChanged {
			continue
		}
		// The next iteration retries after a failure.
		change, err := i.newPolicyChange(ctx)
		if err != nil {
			continue
		}
		var isChanged bool
		change.Policy.Revocations, isChanged = machine.MergeCertificateRevocations(change.Policy.Revocations, imported)
		if isChanged && i.Authority.SignPolicy(change.Policy) == nil {
			_ = i.proposePolicy(ctx, change)
			i.adoptPolicy()
		}
	}
}

// listImportedRevocations omits those that have expired, and those of the controllers that the operator has kept.
func (i *Issuer) listImportedRevocations() []*certificatev1.Revocation {
	imported := i.Shards.system.ListImportedRevocations()
	if len(imported) == 0 {
		return nil
	}
	isMember := map[string]bool{}
	for _, member := range i.Shards.node.Members() {
		isMember[auth.Identity{Role: auth.RoleController, Name: member.Name}.String()] = true
	}
	return slices.DeleteFunc(imported, func(revocation *certificatev1.Revocation) bool {
		return isMember[revocation.Identity] || time.Since(time.Unix(revocation.Time, 0)) > revocationRetention
	})
}
