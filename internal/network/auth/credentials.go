package auth

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
)

// reloadInterval is the minimum time between two reads of a credentials directory.
const reloadInterval = time.Second

// reloadTimeout bounds the wait for such a read, so that a stalled disk stops no handshake.
const reloadTimeout = 250 * time.Millisecond

// Credentials are the certificate and key of one process, with its cluster's trust.
// Credentials loaded from a directory pick up a renewed certificate at the next handshake.
type Credentials struct {
	// Refusals has the failed handshakes of the listeners that use these credentials.
	Refusals RefusalTable

	trust     *Trust
	identity  Identity
	directory string
	// savedPolicyVersion is the version of the policy in directory.
	savedPolicyVersion atomic.Uint64
	minPolicyVersion   uint64

	mutex       sync.Mutex
	current     *tls.Certificate
	reloadedAt  time.Time
	isReloading bool
}

// NewCredentials combines a DER certificate with its PKCS #8 key.
func NewCredentials(trust *Trust, certificateDER, keyDER []byte) (*Credentials, error) {
	leaf, err := x509.ParseCertificate(certificateDER)
	if err != nil {
		return nil, fmt.Errorf("parse certificate: %w", err)
	}
	identity, err := ParseIdentity(leaf)
	if err != nil {
		return nil, err
	}
	key, err := x509.ParsePKCS8PrivateKey(keyDER)
	if err != nil {
		return nil, fmt.Errorf("parse key of %s: %w", identity, err)
	}
	signer, isSigner := key.(crypto.Signer)
	if !isSigner || !signer.Public().(interface{ Equal(crypto.PublicKey) bool }).Equal(leaf.PublicKey) {
		return nil, fmt.Errorf("key does not match the certificate of %s", identity)
	}
	current := &tls.Certificate{Certificate: [][]byte{certificateDER}, PrivateKey: key, Leaf: leaf}
	return &Credentials{trust: trust, identity: identity, current: current, minPolicyVersion: getPolicyVersion(leaf)}, nil
}

// LoadCredentials reads a credentials directory whose certificate must have role.
func LoadCredentials(directory string, role Role) (*Credentials, error) {
	trust, trustErr := LoadTrust(directory)
	certificates, certificateErr := readPEMFile(directory, CertificateFile, certificateBlockType)
	keys, keyErr := readPEMFile(directory, KeyFile, keyBlockType)
	if err := errors.Join(trustErr, certificateErr, keyErr); err != nil {
		return nil, fmt.Errorf("credentials %q: %w", directory, err)
	}
	credentials, err := NewCredentials(trust, certificates[0], keys[0])
	if err != nil {
		return nil, fmt.Errorf("credentials %q: %w", directory, err)
	}
	if credentials.identity.Role != role {
		return nil, fmt.Errorf("credentials %q belong to %s: expected role %s", directory, credentials.identity, role)
	}
	credentials.directory = directory
	credentials.savedPolicyVersion.Store(trust.GetPolicy().Version)
	return credentials, nil
}

// Save writes AuthorityCertificateFile, CertificateFile and KeyFile in directory.
func (c *Credentials) Save(directory string) error {
	current := c.getCertificate()
	keyDER, err := x509.MarshalPKCS8PrivateKey(current.PrivateKey)
	if err != nil {
		return err
	}
	return errors.Join(
		c.trust.save(directory),
		writeFile(directory, KeyFile, encodePEMBlocks(keyBlockType, keyDER)),
		writeFile(directory, CertificateFile, encodePEMBlocks(certificateBlockType, current.Certificate[0])))
}

// GetMinPolicyVersion returns the version of the policy under which the first certificate of c was issued.
func (c *Credentials) GetMinPolicyVersion() uint64 { return c.minPolicyVersion }

// UpdatePolicy is Trust.UpdatePolicy, but ignores a policy from before the certificate was issued. New credentials
// have no policy, and a restored cluster can publish one that lacks their authority.
func (c *Credentials) UpdatePolicy(policy *certificatev1.Policy) error {
	if policy.GetVersion() < c.minPolicyVersion {
		return nil
	}
	return c.trust.UpdatePolicy(policy)
}

// SavePolicy writes the certificate policy to the directory from which c was loaded, unless that has it.
func (c *Credentials) SavePolicy() error {
	version := c.trust.GetPolicy().Version
	if c.getSavedPolicyVersion() >= version {
		return nil
	}
	if err := c.trust.save(c.directory); err != nil {
		return err
	}
	c.savedPolicyVersion.Store(version)
	return nil
}

// getSavedPolicyVersion returns the version that a restart would load, or the current one if c has no directory.
func (c *Credentials) getSavedPolicyVersion() uint64 {
	if c.directory == "" {
		return c.trust.GetPolicy().Version
	}
	return c.savedPolicyVersion.Load()
}

// ReplaceCertificate verifies a renewed certificate, saves it in the directory from which c was
// loaded, and then uses it.
func (c *Credentials) ReplaceCertificate(der []byte) error {
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		return err
	}
	identity, err := c.trust.VerifyCertificate(leaf, c.identity.Role)
	if err != nil {
		return err
	}
	if identity != c.identity || !bytes.Equal(leaf.RawSubjectPublicKeyInfo, c.Certificate().RawSubjectPublicKeyInfo) {
		return fmt.Errorf("certificate of %s: expected the identity and key of %s", identity, c.identity)
	}
	if c.directory != "" {
		if err := writeFile(c.directory, CertificateFile, encodePEMBlocks(certificateBlockType, der)); err != nil {
			return err
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.current = &tls.Certificate{Certificate: [][]byte{der}, PrivateKey: c.current.PrivateKey, Leaf: leaf}
	return nil
}

// Identity returns the identity in the certificate.
func (c *Credentials) Identity() Identity { return c.identity }

// Directory returns the directory from which c was loaded, or "".
func (c *Credentials) Directory() string { return c.directory }

// Trust returns the cluster's trust.
func (c *Credentials) Trust() *Trust { return c.trust }

// Certificate returns the certificate in use.
func (c *Credentials) Certificate() *x509.Certificate { return c.getCertificate().Leaf }

func (c *Credentials) getCertificate() *tls.Certificate {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directory == "" || c.isReloading || time.Since(c.reloadedAt) < reloadInterval {
		return c.current
	}
	c.reloadedAt, c.isReloading = time.Now(), true
	previous, done := c.current, make(chan struct{})
	c.mutex.Unlock()
	go func() {
		defer close(done)
		c.reloadDirectory(previous)
	}()
	select {
	case <-done:
	case <-time.After(reloadTimeout):
	}
	c.mutex.Lock()
	return c.current
}

// reloadDirectory adopts the policy in the directory, and its certificate unless a renewal has replaced previous meanwhile.
func (c *Credentials) reloadDirectory(previous *tls.Certificate) {
	reloaded, err := LoadCredentials(c.directory, c.identity.Role)
	if err == nil && reloaded.identity != c.identity {
		err = fmt.Errorf("certificate names %s: expected %s", reloaded.identity, c.identity)
	}
	if err == nil {
		err = c.trust.adoptPolicy(reloaded.trust.GetPolicy())
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isReloading = false
	if err != nil {
		slog.Warn("keeping the loaded certificate", "directory", c.directory, "error", err)
		return
	}
	// New credentials in the directory have no policy, so SavePolicy must write it again.
	c.savedPolicyVersion.Store(reloaded.getSavedPolicyVersion())
	if c.current == previous {
		c.current = reloaded.current
	}
}
