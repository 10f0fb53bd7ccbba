package machine

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func (s *System) setCertificatePolicy(
	command *commandv1.SetCertificatePolicy,
) (*commandv1.Result, *statev1.RegistryChange, error) {
	previous := s.registry.Replica().PacketKeys().GetCertificatePolicy()
	if version := previous.GetVersion(); version > command.GetBaseVersion() {
		return nil, nil, connect.NewError(connect.CodeAborted,
			fmt.Errorf("the certificate policy changed to version %d during the call; send a new request", version))
	}
	if key := command.GetAuthorityKey(); len(key) > 0 {
		s.authorityKey = key
	}
	if !slices.EqualFunc(previous.GetRevocations(), command.GetPolicy().GetRevocations(), (*certificatev1.Revocation).EqualVT) {
		s.isNewestKeyPrivate = false
	}
	response := &fathomv1.UpdateCertificatePolicyResponse{Version: command.GetPolicy().GetVersion()}
	return &commandv1.Result{CertificatePolicy: response}, s.registry.SetCertificatePolicy(command.GetPolicy()), nil
}

// choosePolicy returns the first of the latest policies, which must not be empty. It orders them by their oldest
// authority, and then by version, because a higher version can be from a history that has lost a retirement.
//
// The time of an authority that a2b6ac0 created can precede its predecessor's. So a policy that has both authorities
// overrides their times, and without one the result isAmbiguous if the times and the versions disagree.
func choosePolicy(policies []*certificatev1.Policy) (chosen *certificatev1.Policy, isAmbiguous bool) {
	candidates := slices.DeleteFunc(slices.Clone(policies), func(policy *certificatev1.Policy) bool {
		return isRetiredBy(getOldestAuthority(policy), policies)
	})
	chosen = slices.MaxFunc(candidates, func(a, b *certificatev1.Policy) int {
		return cmp.Or(getOldestAuthorityTime(a).Compare(getOldestAuthorityTime(b)), cmp.Compare(a.GetVersion(), b.GetVersion()))
	})
	return chosen, slices.ContainsFunc(candidates, func(other *certificatev1.Policy) bool { return other.GetVersion() > chosen.GetVersion() })
}

// IsAuthorityOrderAmbiguous reports whether an epoch from h and discarded could trust an authority that one has retired.
func (h *History) IsAuthorityOrderAmbiguous(discarded ...*History) bool {
	policies := []*certificatev1.Policy{h.getKeySet().GetCertificatePolicy()}
	for _, history := range discarded {
		policies = append(policies, history.getKeySet().GetCertificatePolicy())
	}
	_, isAmbiguous := choosePolicy(policies)
	return isAmbiguous
}

// isRetiredBy reports whether one of policies names a successor of authority that is the oldest authority of another.
func isRetiredBy(authority []byte, policies []*certificatev1.Policy) bool {
	return slices.ContainsFunc(policies, func(replacement *certificatev1.Policy) bool {
		pair := replacement.GetAuthorities()
		return len(pair) > 1 && bytes.Equal(pair[0], authority) &&
			slices.ContainsFunc(policies, func(later *certificatev1.Policy) bool { return bytes.Equal(getOldestAuthority(later), pair[1]) })
	})
}

// getOldestAuthority returns nil if policy has no authority.
func getOldestAuthority(policy *certificatev1.Policy) []byte {
	if authorities := policy.GetAuthorities(); len(authorities) > 0 {
		return authorities[0]
	}
	return nil
}

// getOldestAuthorityTime returns the zero time if policy has no valid authority.
func getOldestAuthorityTime(policy *certificatev1.Policy) time.Time {
	if authority, err := x509.ParseCertificate(getOldestAuthority(policy)); err == nil {
		return authority.NotBefore
	}
	return time.Time{}
}

// findAuthorityKey returns the private key of the newest authority in policy, or nil if no history has it.
func findAuthorityKey(histories []*History, policy *certificatev1.Policy) []byte {
	authorities := policy.GetAuthorities()
	if len(authorities) == 0 {
		return nil
	}
	authority, err := x509.ParseCertificate(authorities[len(authorities)-1])
	if err != nil {
		return nil
	}
	for _, history := range histories {
		parsed, _ := x509.ParsePKCS8PrivateKey(history.authorityKey)
		if key, isECDSA := parsed.(*ecdsa.PrivateKey); isECDSA && key.PublicKey.Equal(authority.PublicKey) {
			return history.authorityKey
		}
	}
	return nil
}

// MergeCertificateRevocations returns the latest revocation of each identity, and whether that differs from current.
func MergeCertificateRevocations(current, added []*certificatev1.Revocation) (_ []*certificatev1.Revocation, isChanged bool) {
	merged := slices.Clone(current)
	indexes := map[string]int{}
	for index, revocation := range merged {
		indexes[revocation.Identity] = index
	}
	for _, revocation := range added {
		switch index, found := indexes[revocation.Identity]; {
		case !found:
			indexes[revocation.Identity] = len(merged)
			merged = append(merged, revocation)
		case revocation.Version > merged[index].Version:
			merged[index] = revocation
		default:
			continue
		}
		isChanged = true
	}
	return merged, isChanged
}

// ListImportedRevocations returns the certificate revocations that restores and recoveries have carried over.
func (s *System) ListImportedRevocations() []*certificatev1.Revocation {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Clone(s.ledger.Certificates)
}
