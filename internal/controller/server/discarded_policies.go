package server

// After a restore or recovery, frontends and gateways can enforce a later certificate policy than shard 0 has. They
// would refuse a new certificate for a name that it revokes, and forget its revocations at the next change.

import (
	"context"
	"strings"
	"sync"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/network/renewal"
)

// policyComparison is the comparison of a server's policy in an epoch.
type policyComparison struct {
	epoch    uint64
	identity string
}

// mergeServerPolicies saves a policy of this epoch with the revocations of the servers' later policies, if they have
// any. It asks each server once, and again if it gave no policy and retriesFailures is set.
func (i *certificateInspector) mergeServerPolicies(ctx context.Context, retriesFailures bool) error {
	shards := i.issuer.Shards
	epoch := shards.node.ShardStatus(model.SystemShard).Applied.Epoch
	if i.issuer.adoptPolicy().GetVersion() >= epoch || shards.system.GetFeatureVersion() < feature.Version2 {
		return nil
	}
	policies := i.fetchServerPolicies(ctx, epoch, retriesFailures)
	var revocations []*certificatev1.Revocation
	for identity, policy := range policies {
		switch {
		case policy.Version <= i.issuer.Authority.GetPolicy().Version:
		case strings.HasPrefix(identity, "controller/"):
			return nil // Its restoreLocalPolicy saves the whole policy.
		case i.issuer.Authority.VerifyPolicy(policy) == nil:
			revocations = append(revocations, policy.Revocations...)
		}
	}
	if len(revocations) > 0 {
		change, err := i.issuer.newPolicyChange(ctx)
		if err != nil {
			return err
		}
		change.Policy.Revocations, _ = machine.MergeCertificateRevocations(
			change.Policy.Revocations, i.issuer.filterRevocations(revocations))
		if err := i.issuer.signAndProposePolicy(ctx, change); err != nil {
			return err
		}
	}
	for identity := range policies {
		i.isPolicyCompared.Store(policyComparison{epoch, identity}, true)
	}
	return nil
}

// fetchServerPolicies returns the policies, by ROLE/NAME, of the servers that mergeServerPolicies has yet to compare.
func (i *certificateInspector) fetchServerPolicies(
	ctx context.Context, epoch uint64, retriesFailures bool,
) map[string]*certificatev1.Policy {
	policies := map[string]*certificatev1.Policy{}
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
			if policy := answer.GetPolicy(); policy != nil {
				policies[identity] = policy
			} else {
				i.isPolicyCompared.LoadOrStore(comparison, false)
			}
		})
	}
	calls.Wait()
	return policies
}
