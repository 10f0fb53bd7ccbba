package auth

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"
)

// Trust is the parsed certificate of a cluster's authority. It is immutable and may be shared.
type Trust struct {
	certificate *x509.Certificate
	pool        *x509.CertPool
}

// ParseTrust parses the PEM certificate of a cluster's authority.
func ParseTrust(certificatePEM []byte) (*Trust, error) {
	block, _ := pem.Decode(certificatePEM)
	if block == nil {
		return nil, fmt.Errorf("CA certificate of %d bytes: no PEM block", len(certificatePEM))
	}
	return newTrust(block.Bytes)
}

// LoadTrust reads AuthorityCertificateFile in directory.
func LoadTrust(directory string) (*Trust, error) {
	der, err := readPEMFile(directory, AuthorityCertificateFile)
	if err != nil {
		return nil, err
	}
	return newTrust(der)
}

func newTrust(der []byte) (*Trust, error) {
	certificate, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("parse CA certificate: %w", err)
	}
	pool := x509.NewCertPool()
	pool.AddCert(certificate)
	return &Trust{certificate: certificate, pool: pool}, nil
}

// ClusterID returns the random identifier that the cluster received at creation.
func (t *Trust) ClusterID() string { return t.certificate.Subject.SerialNumber }

// Pool returns a pool that holds the authority's certificate. The caller must not modify it.
func (t *Trust) Pool() *x509.CertPool { return t.pool }

// EncodePEM returns the authority's certificate in PEM form.
func (t *Trust) EncodePEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlockType, Bytes: t.certificate.Raw})
}

// VerifyCertificate returns the identity in certificate if this cluster's
// authority signed it, it is within its validity period and it has one of roles.
func (t *Trust) VerifyCertificate(certificate *x509.Certificate, roles ...Role) (Identity, error) {
	options := x509.VerifyOptions{Roots: t.pool, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}
	if _, err := certificate.Verify(options); err != nil {
		return Identity{}, fmt.Errorf("certificate %q is not valid in cluster %s: %w", certificate.Subject, t.ClusterID(), err)
	}
	identity, err := ParseIdentity(certificate)
	if err != nil {
		return Identity{}, err
	}
	if !slices.Contains(roles, identity.Role) {
		return Identity{}, fmt.Errorf("peer %s: expected one of the roles %v", identity, roles)
	}
	return identity, nil
}
