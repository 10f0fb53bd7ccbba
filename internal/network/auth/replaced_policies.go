package auth

// After a restore or recovery, a newer policy can lack revocations of the one that it replaces. A process then keeps
// enforcing them, and keeps the replaced policy, whose signature proves them to the controllers.

import (
	"slices"
	"strings"
	"time"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
)

// revocationRetention exceeds the longest lifetime, so a revocation is forgotten only after its
// certificates have expired.
const revocationRetention = CertificateLifetime + 30*24*time.Hour

// IsRevocationExpired reports whether revocation is older than every certificate that is still valid.
func IsRevocationExpired(revocation *certificatev1.Revocation) bool {
	return time.Since(time.Unix(revocation.Time, 0)) > revocationRetention
}

// retainRevocations adds to p, which is not yet published, the revocations of candidates that it lacks.
func (p *parsedPolicy) retainRevocations(candidates []*certificatev1.Policy) {
	for _, candidate := range candidates {
		isNeeded := false
		for _, revocation := range candidate.Revocations {
			if revocation.Version <= p.revocationVersions[revocation.Identity] || IsRevocationExpired(revocation) {
				continue
			}
			isNeeded = true
			// Only the controllers know whether the operator has kept a revoked controller as a member.
			if !strings.HasPrefix(revocation.Identity, string(RoleController)+"/") {
				p.revocationVersions[revocation.Identity] = revocation.Version
			}
		}
		if isNeeded && !slices.ContainsFunc(p.replacedPolicies, candidate.EqualVT) {
			p.replacedPolicies = append(p.replacedPolicies, candidate)
		}
	}
}

func encodeReplacedPolicies(policies []*certificatev1.Policy) (content []byte, _ error) {
	for _, policy := range policies {
		encoded, err := policy.MarshalVT()
		if err != nil {
			return nil, err
		}
		content = append(content, encodePEMBlocks(replacedPolicyBlockType, encoded)...)
	}
	return content, nil
}

func decodeReplacedPolicies(content []byte) (policies []*certificatev1.Policy, _ error) {
	for _, encoded := range decodePEMBlocks(content, replacedPolicyBlockType) {
		policy := &certificatev1.Policy{}
		if err := policy.UnmarshalVT(encoded); err != nil {
			return nil, err
		}
		policies = append(policies, policy)
	}
	return policies, nil
}
