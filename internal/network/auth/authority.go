package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"strings"
	"time"
)

const (
	// CertificateLifetime is the validity period of an issued certificate.
	CertificateLifetime = 365 * 24 * time.Hour
	// APIServerName is a DNS name in every controller certificate, for clients that dial an address outside the certificate.
	APIServerName = "controller.fathom.internal"

	authorityLifetime = 30 * CertificateLifetime
	// clockSkewAllowance backdates certificates so that a peer with a slow clock accepts them.
	clockSkewAllowance = 24 * time.Hour
)

// Authority signs the certificates of one cluster. It is safe for concurrent use.
type Authority struct {
	*Trust
	keyDER []byte
	key    any
}

// GenerateKey returns a new P-256 private key in PKCS #8 form and its public key in PKIX form.
func GenerateKey() (keyDER, publicKeyDER []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	publicKeyDER, publicKeyErr := x509.MarshalPKIXPublicKey(key.Public())
	return keyDER, publicKeyDER, errors.Join(keyErr, publicKeyErr)
}

// NewAuthority creates the authority of a new cluster, with a random cluster ID.
func NewAuthority() (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Fathom cluster authority", SerialNumber: strings.ToLower(rand.Text())},
		NotBefore:             time.Now().Add(-clockSkewAllowance),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	trust, trustErr := newTrust(der)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return &Authority{Trust: trust, keyDER: keyDER, key: key}, errors.Join(trustErr, keyErr)
}

// LoadAuthority reads AuthorityCertificateFile and AuthorityKeyFile in directory.
func LoadAuthority(directory string) (*Authority, error) {
	trust, err := LoadTrust(directory)
	if err != nil {
		return nil, err
	}
	keyDER, err := readPEMFile(directory, AuthorityKeyFile)
	if err != nil {
		return nil, err
	}
	key, err := x509.ParsePKCS8PrivateKey(keyDER)
	if err != nil {
		return nil, fmt.Errorf("parse %s in %q: %w", AuthorityKeyFile, directory, err)
	}
	return &Authority{Trust: trust, keyDER: keyDER, key: key}, nil
}

// Save writes AuthorityCertificateFile and AuthorityKeyFile in directory.
func (a *Authority) Save(directory string) error {
	return errors.Join(
		writePEMFile(directory, AuthorityCertificateFile, certificateBlockType, a.certificate.Raw),
		writePEMFile(directory, AuthorityKeyFile, keyBlockType, a.keyDER))
}

// IssueCertificate returns a DER certificate for publicKeyDER (PKIX form).
// A controller's certificate also serves the API, at addresses and APIServerName.
func (a *Authority) IssueCertificate(role Role, name string, publicKeyDER []byte, addresses ...netip.Addr) ([]byte, error) {
	identity := Identity{ClusterID: a.ClusterID(), Role: role, Name: name}
	if err := identity.validate(); err != nil {
		return nil, err
	}
	publicKey, err := x509.ParsePKIXPublicKey(publicKeyDER)
	if err != nil {
		return nil, fmt.Errorf("public_key of %s: %w", identity, err)
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.String()},
		URIs:        []*url.URL{identity.buildURI()},
		NotBefore:   time.Now().Add(-clockSkewAllowance),
		NotAfter:    time.Now().Add(CertificateLifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if role == RoleController {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.DNSNames = []string{APIServerName}
		for _, address := range addresses {
			template.IPAddresses = append(template.IPAddresses, address.AsSlice())
		}
	}
	return x509.CreateCertificate(rand.Reader, template, a.certificate, publicKey, a.key)
}

// IssueCredentials generates a key and issues a certificate for it.
func (a *Authority) IssueCredentials(role Role, name string, addresses ...netip.Addr) (*Credentials, error) {
	keyDER, publicKeyDER, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	certificateDER, err := a.IssueCertificate(role, name, publicKeyDER, addresses...)
	if err != nil {
		return nil, err
	}
	return NewCredentials(a.Trust, certificateDER, keyDER)
}
