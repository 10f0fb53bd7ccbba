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

// comparePolicies orders policies by their oldest authority, and then by version. The higher version can be from a
// later epoch that has lost the retirement of an authority.
func comparePolicies(a, b *certificatev1.Policy) int {
	// The NotBefore of an authority that a2b6ac0 created can precede its predecessor's.
	switch {
	case hasRetiredAuthorityOf(a, b):
		return 1
	case hasRetiredAuthorityOf(b, a):
		return -1
	}
	return cmp.Or(getOldestAuthorityTime(a).Compare(getOldestAuthorityTime(b)), cmp.Compare(a.GetVersion(), b.GetVersion()))
}

// hasRetiredAuthorityOf reports whether the oldest authority of policy is the successor of that of other.
func hasRetiredAuthorityOf(policy, other *certificatev1.Policy) bool {
	return len(policy.GetAuthorities()) > 0 && len(other.GetAuthorities()) > 1 &&
		bytes.Equal(policy.Authorities[0], other.Authorities[1])
}

// getOldestAuthorityTime returns the zero time if policy has no valid authority.
func getOldestAuthorityTime(policy *certificatev1.Policy) time.Time {
	if authorities := policy.GetAuthorities(); len(authorities) > 0 {
		if authority, err := x509.ParseCertificate(authorities[0]); err == nil {
			return authority.NotBefore
		}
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
