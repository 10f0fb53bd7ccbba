package pki

// After a restore or recovery, frontends and gateways can have a certificate policy that shard 0 has lost. Its
// revocations, and its activation or retirement of an authority, are added to the current policy.

import (
	"bytes"
	"context"
	"slices"
	"strings"
	"sync"

	"connectrpc.com/connect"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/renewal"
)

const maxPolicyMergeAttempts = 5

// policyComparison is the comparison of a server's policy in an epoch.
type policyComparison struct {
	epoch    uint64
	identity string
}

// mergeServerPolicies saves a policy of this epoch with the revocations and the authority's step that only servers have, if
// there are any. It asks each server once, and again if it gave no policy and retriesFailures is set.
func (i *certificateInspector) mergeServerPolicies(ctx context.Context, retriesFailures bool) error {
	epoch := i.getEpoch()
	if epoch == 0 {
		return nil
	}
	answers := i.fetchServerPolicies(ctx, epoch, retriesFailures)
	i.issuer.AdoptPolicy()
	current := i.issuer.Authority.GetPolicy()
	var policies []*certificatev1.Policy
	for identity, answer := range answers {
		if strings.HasPrefix(identity, "controller/") && answer.Policy.Version > current.Version {
			return nil // Its restoreLocalPolicy saves the whole policy.
		}
		policies = append(policies, i.issuer.listUnmergedPolicies(current, answer)...)
	}
	if err := i.issuer.saveMergedPolicy(ctx, policies); err != nil {
		return err
	}
	for identity := range answers {
		i.isPolicyCompared.Store(policyComparison{epoch, identity}, true)
	}
	return nil
}

func (i *certificateInspector) getEpoch() uint64 {
	return i.issuer.Shards.Node.ShardStatus(model.SystemShard).Applied.Epoch
}

// scheduleMerge makes mergeServerPolicies ask a server again if answer needs it, as after a restart on another disk.
func (i *certificateInspector) scheduleMerge(identity string, answer *certificatev1.Inspection) {
	if len(i.issuer.listUnmergedPolicies(i.issuer.Authority.GetPolicy(), answer)) > 0 {
		i.isPolicyCompared.Delete(policyComparison{i.getEpoch(), identity})
	}
}

// listUnmergedPolicies returns the validly signed policies in answer that would change current in mergePolicies.
func (i *Issuer) listUnmergedPolicies(current *certificatev1.Policy, answer *certificatev1.Inspection) []*certificatev1.Policy {
	policies := append([]*certificatev1.Policy{answer.GetPolicy()}, answer.GetReplacedPolicies()...)
	return slices.DeleteFunc(policies, func(policy *certificatev1.Policy) bool {
		return policy == nil || policy.EqualVT(current) ||
			!i.mergePolicies(current.CloneVT(), policy) || i.Authority.VerifyPolicy(policy) != nil
	})
}

// saveMergedPolicy returns nil once the current policy includes policies.
func (i *Issuer) saveMergedPolicy(ctx context.Context, policies []*certificatev1.Policy) error {
	if len(policies) == 0 {
		return nil
	}
	// A proposal has no effect after a concurrent change of the policy.
	for range maxPolicyMergeAttempts {
		change, err := i.newPolicyChange(ctx)
		if err != nil || !i.mergePolicies(change.Policy, policies...) {
			return err
		}
		if err := i.signAndProposePolicy(ctx, change); err != nil {
			return err
		}
	}
	return apierror.New(connect.CodeUnavailable,
		"%d attempts to add the revocations of a discarded history to the certificate policy had no effect", maxPolicyMergeAttempts)
}

// mergePolicies adds the revocations of others to target, and the next step of a replacement that one of them has made.
func (i *Issuer) mergePolicies(target *certificatev1.Policy, others ...*certificatev1.Policy) (isChanged bool) {
	var revocations []*certificatev1.Revocation
	isAdvanced := false
	for _, other := range others {
		revocations = append(revocations, other.Revocations...)
		if target.SigningIndex == 1 && len(other.Authorities) > 0 && bytes.Equal(other.Authorities[0], target.Authorities[1]) {
			retireAuthority(target)
			isAdvanced = true
		}
		// A host with the activation would ask for a certificate of the new authority indefinitely, and block that step.
		if target.SigningIndex < other.SigningIndex && slices.EqualFunc(target.Authorities, other.Authorities, bytes.Equal) &&
			i.Authority.FindAddedKey(target) != nil {
			target.SigningIndex, target.HostRenewalWindowSeconds = other.SigningIndex, other.HostRenewalWindowSeconds
			isAdvanced = true
		}
	}
	target.Revocations, isChanged = machine.MergeCertificateRevocations(target.Revocations, i.filterRevocations(revocations))
	return isChanged || isAdvanced
}

// fetchServerPolicies returns the answers, by ROLE/NAME, of the servers that mergeServerPolicies has yet to compare.
func (i *certificateInspector) fetchServerPolicies(
	ctx context.Context, epoch uint64, retriesFailures bool,
) map[string]*certificatev1.Inspection {
	answers := map[string]*certificatev1.Inspection{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for identity, address := range i.listServers() {
		comparison := policyComparison{epoch, identity}
		if isCompared, wasAsked := i.isPolicyCompared.Load(comparison); wasAsked && (isCompared.(bool) || !retriesFailures) {
			continue
		}
		calls.Go(func() {
			answer, _ := renewal.Client{Credentials: i.issuer.Credentials}.InspectServer(ctx, address)
			mutex.Lock()
			defer mutex.Unlock()
			if answer.GetPolicy() != nil {
				answers[identity] = answer
			} else {
				i.isPolicyCompared.LoadOrStore(comparison, false)
			}
		})
	}
	calls.Wait()
	return answers
}
