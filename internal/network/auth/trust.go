package auth

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
)

// ErrRevoked is in the error for a certificate that is revoked, and otherwise valid.
var ErrRevoked = errors.New("revoked")

// Trust decides which certificates belong to a cluster. It follows the cluster's
// certificate policy, and is safe for concurrent use.
type Trust struct {
	current atomic.Pointer[parsedPolicy]
	// addedIssuerKeyID is that of the last verified controller certificate whose issuer was the second authority.
	addedIssuerKeyID atomic.Pointer[[]byte]
	// mutex serializes updates, and guards peers.
	mutex sync.Mutex
	peers map[*Peer]struct{}
}

// parsedPolicy is immutable.
type parsedPolicy struct {
	*certificatev1.Policy
	authorities []*x509.Certificate
	pool        *x509.CertPool
	// revocationVersions is indexed by identity.
	revocationVersions map[string]uint64
	// replacedPolicies have revocations that Policy lacks.
	replacedPolicies []*certificatev1.Policy
}

func parsePolicy(policy *certificatev1.Policy) (*parsedPolicy, error) {
	if int(policy.SigningIndex) >= len(policy.Authorities) {
		return nil, fmt.Errorf("%d CA certificates: expected at least %d", len(policy.Authorities),
			policy.SigningIndex+1)
	}
	parsed := &parsedPolicy{Policy: policy, pool: x509.NewCertPool(), revocationVersions: map[string]uint64{}}
	for _, der := range policy.Authorities {
		certificate, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, fmt.Errorf("parse CA certificate: %w", err)
		}
		parsed.authorities = append(parsed.authorities, certificate)
		parsed.pool.AddCert(certificate)
	}
	for _, revocation := range policy.Revocations {
		parsed.revocationVersions[revocation.Identity] = revocation.Version
	}
	return parsed, nil
}

// ParseTrust parses the PEM certificates of a cluster's authorities, or the content of AuthorityCertificateFile.
func ParseTrust(content []byte) (*Trust, error) {
	if err := checkPolicyFormat(content); err != nil {
		return nil, err
	}
	policy := &certificatev1.Policy{}
	for _, encoded := range decodePEMBlocks(content, policyBlockType) {
		if err := policy.UnmarshalVT(encoded); err != nil {
			return nil, fmt.Errorf("parse certificate policy: %w", err)
		}
	}
	policy.Authorities = decodePEMBlocks(content, certificateBlockType)
	if len(policy.Authorities) == 0 {
		return nil, fmt.Errorf("CA certificate of %d bytes: no PEM block", len(content))
	}
	replacedPolicies, err := decodeReplacedPolicies(content)
	if err != nil {
		return nil, fmt.Errorf("parse replaced certificate policy: %w", err)
	}
	return newTrust(policy, replacedPolicies...)
}

// LoadTrust reads AuthorityCertificateFile in directory.
func LoadTrust(directory string) (*Trust, error) {
	content, err := os.ReadFile(filepath.Join(directory, AuthorityCertificateFile))
	if err != nil {
		return nil, err
	}
	return ParseTrust(content)
}

func newTrust(policy *certificatev1.Policy, replacedPolicies ...*certificatev1.Policy) (*Trust, error) {
	parsed, err := parsePolicy(policy)
	if err != nil {
		return nil, err
	}
	parsed.retainRevocations(replacedPolicies)
	trust := &Trust{peers: map[*Peer]struct{}{}}
	trust.current.Store(parsed)
	return trust, nil
}

// save writes AuthorityCertificateFile. The policy is in the same file, so that both change atomically.
func (t *Trust) save(directory string) error {
	current := t.current.Load()
	policy := current.CloneVT()
	content := encodePEMBlocks(certificateBlockType, policy.Authorities...)
	policy.Authorities = nil
	encoded, err := policy.MarshalVT()
	if len(encoded) > 0 {
		content = append(content, encodePEMBlocks(policyBlockType, encoded)...)
	}
	replaced, replacedErr := encodeReplacedPolicies(current.replacedPolicies)
	return errors.Join(err, replacedErr, writeFile(directory, AuthorityCertificateFile, append(content, replaced...)))
}

// GetPolicy returns the policy in force. The caller must not modify it.
func (t *Trust) GetPolicy() *certificatev1.Policy { return t.current.Load().Policy }

// UpdatePolicy adopts policy if it is newer. It fails unless a trusted authority has signed it.
func (t *Trust) UpdatePolicy(policy *certificatev1.Policy) error {
	if policy.GetVersion() <= t.GetPolicy().Version {
		return nil
	}
	if err := t.VerifyPolicy(policy); err != nil {
		return err
	}
	return t.adoptPolicy(policy)
}

// VerifyPolicy returns an error unless a trusted authority has signed policy.
func (t *Trust) VerifyPolicy(policy *certificatev1.Policy) error {
	content, err := encodeUnsignedPolicy(policy)
	if err != nil {
		return err
	}
	for _, authority := range t.current.Load().authorities {
		if authority.CheckSignature(x509.ECDSAWithSHA256, content, policy.Signature) == nil {
			return nil
		}
	}
	return fmt.Errorf("certificate policy of version %d: no trusted authority has signed it", policy.Version)
}

func encodeUnsignedPolicy(policy *certificatev1.Policy) ([]byte, error) {
	unsigned := policy.CloneVT()
	unsigned.Signature = nil
	return unsigned.MarshalVT()
}

// adoptPolicy installs policy if it is newer, and closes the connections of peers that it makes invalid.
func (t *Trust) adoptPolicy(policy *certificatev1.Policy) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if policy.GetVersion() <= t.GetPolicy().Version {
		return nil
	}
	parsed, err := parsePolicy(policy)
	if err != nil {
		return err
	}
	previous := t.current.Load()
	parsed.retainRevocations(append([]*certificatev1.Policy{previous.Policy}, previous.replacedPolicies...))
	for peer := range t.peers {
		peer.closeIfInvalid(parsed)
	}
	// UpdatePolicy reads the version without the mutex, and must not return before the peers are marked.
	t.current.Store(parsed)
	return nil
}

// findIssuer returns the index of the authority whose key has keyID, or -1.
func (p *parsedPolicy) findIssuer(keyID []byte) int {
	return slices.IndexFunc(p.authorities, func(authority *x509.Certificate) bool {
		return bytes.Equal(authority.SubjectKeyId, keyID)
	})
}

func (p *parsedPolicy) isRevoked(identity Identity, policyVersion uint64) bool {
	return len(p.revocationVersions) > 0 && policyVersion < p.revocationVersions[identity.String()]
}

// IsRevoked reports whether the policy revokes certificate, which has identity.
func (t *Trust) IsRevoked(identity Identity, certificate *x509.Certificate) bool {
	return t.current.Load().isRevoked(identity, getPolicyVersion(certificate))
}

// ClusterID returns the random identifier that the cluster received at creation.
func (t *Trust) ClusterID() string { return t.current.Load().authorities[0].Subject.SerialNumber }

// EncodePEM returns the authorities' certificates in PEM form.
func (t *Trust) EncodePEM() []byte {
	return encodePEMBlocks(certificateBlockType, t.GetPolicy().Authorities...)
}

// VerifyCertificate returns the identity in certificate if an authority of this cluster signed it,
// it is within its validity period, it is not revoked, and it has one of roles.
func (t *Trust) VerifyCertificate(certificate *x509.Certificate, roles ...Role) (Identity, error) {
	return t.VerifyCertificateAt(certificate, time.Now(), roles...)
}

// VerifyCertificateAt is VerifyCertificate with validTime instead of the current time.
func (t *Trust) VerifyCertificateAt(
	certificate *x509.Certificate, validTime time.Time, roles ...Role,
) (Identity, error) {
	policy := t.current.Load()
	options := x509.VerifyOptions{
		CurrentTime: validTime,
		Roots:       policy.pool,
		KeyUsages:   []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if _, err := certificate.Verify(options); err != nil {
		return Identity{}, fmt.Errorf("certificate of %q is not valid in cluster %s: %w",
			certificate.Subject.CommonName, t.ClusterID(), err)
	}
	identity, err := ParseIdentity(certificate)
	switch {
	case err != nil:
		return Identity{}, err
	case !slices.Contains(roles, identity.Role):
		return Identity{}, fmt.Errorf("peer %s: expected one of the roles %v", identity, roles)
	case policy.isRevoked(identity, getPolicyVersion(certificate)):
		return Identity{}, fmt.Errorf("the certificate of %s is %w", identity, ErrRevoked)
	}
	if identity.Role == RoleController && policy.findIssuer(certificate.AuthorityKeyId) > 0 {
		t.addedIssuerKeyID.Store(&certificate.AuthorityKeyId)
	}
	return identity, nil
}

// HasSeenRenewedController reports whether t has verified a controller's certificate of the policy's second authority.
func (t *Trust) HasSeenRenewedController() bool {
	keyID := t.addedIssuerKeyID.Load()
	return keyID != nil && t.current.Load().findIssuer(*keyID) > 0
}

// getPolicyVersion returns the version of the policy under which certificate, or the one that it renews, was issued.
func getPolicyVersion(certificate *x509.Certificate) uint64 {
	// A certificate without a serial number is from version 0.
	version, _ := strconv.ParseUint(certificate.Subject.SerialNumber, 10, 64)
	return version
}
