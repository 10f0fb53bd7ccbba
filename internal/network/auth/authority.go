package auth

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
)

const (
	// CertificateLifetime is the default and longest validity period of an issued certificate.
	CertificateLifetime = 365 * 24 * time.Hour
	// APIServerName is a DNS name in every controller certificate, for clients that dial an address
	// outside the certificate.
	APIServerName = "controller.fathom.internal"

	authorityLifetime = 30 * CertificateLifetime
	// clockSkewAllowance backdates certificates so that a peer with a slow clock accepts them.
	clockSkewAllowance = 24 * time.Hour
)

// Authority signs the certificates of one cluster. It is safe for concurrent use.
type Authority struct {
	*Trust
	// Lifetime is the validity period of the certificates that it issues; 0 means CertificateLifetime.
	Lifetime time.Duration

	// MinPolicyVersion is the version under which it issues certificates while its own policy is older.
	MinPolicyVersion uint64
	// directory is empty unless the authority was loaded.
	directory string
	mutex     sync.Mutex
	// keys holds the private keys of the trusted authorities, in PKCS #8 form.
	keys          [][]byte
	hasUnsavedKey bool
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
	certificateDER, keyDER, err := GenerateAuthority(strings.ToLower(rand.Text()))
	if err != nil {
		return nil, err
	}
	trust, err := newTrust(&certificatev1.Policy{Authorities: [][]byte{certificateDER}})
	return &Authority{Trust: trust, keys: [][]byte{keyDER}}, err
}

// GenerateAuthority returns a self-signed CA certificate for the cluster, and its key in PKCS #8 form.
func GenerateAuthority(clusterID string) (certificateDER, keyDER []byte, err error) {
	return generateAuthority(clusterID, time.Time{})
}

// GenerateNextAuthority is GenerateAuthority for the successor of the newest trusted authority. Its NotBefore is later
// than that authority's even if the clock is not, so NotBefore orders the authorities of a history.
func (t *Trust) GenerateNextAuthority() (certificateDER, keyDER []byte, err error) {
	authorities := t.current.Load().authorities
	// X.509 times have a resolution of one second.
	return generateAuthority(t.ClusterID(), authorities[len(authorities)-1].NotBefore.Add(time.Second))
}

func generateAuthority(clusterID string, minNotBefore time.Time) (certificateDER, keyDER []byte, err error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	name := "Fathom cluster authority " + time.Now().UTC().Format(time.RFC3339Nano)
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: name, SerialNumber: clusterID},
		NotBefore:             time.Now().Add(-clockSkewAllowance),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
	if template.NotBefore.Before(minNotBefore) {
		template.NotBefore = minNotBefore
	}
	certificateDER, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	return certificateDER, keyDER, errors.Join(certificateErr, keyErr)
}

// LoadAuthority reads AuthorityCertificateFile and AuthorityKeyFile in directory.
func LoadAuthority(directory string) (*Authority, error) {
	trust, err := LoadTrust(directory)
	if err != nil {
		return nil, err
	}
	return loadAuthority(directory, trust)
}

// LoadAuthority reads the authority in a controller's credentials directory. It follows the same policy as c.
func (c *Credentials) LoadAuthority() (*Authority, error) { return loadAuthority(c.directory, c.trust) }

func loadAuthority(directory string, trust *Trust) (*Authority, error) {
	keys, err := readPEMFile(directory, AuthorityKeyFile, keyBlockType)
	if err != nil {
		return nil, err
	}
	return &Authority{Trust: trust, directory: directory, keys: keys}, nil
}

// Save writes AuthorityCertificateFile and AuthorityKeyFile in directory.
func (a *Authority) Save(directory string) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	keys := encodePEMBlocks(keyBlockType, a.keys...)
	return errors.Join(a.save(directory), writeFile(directory, AuthorityKeyFile, keys))
}

// AddKey adds the key of a new authority, also to the directory from which a was loaded.
// It ignores an empty or known key, and repeats a write that has failed.
func (a *Authority) AddKey(keyDER []byte) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(keyDER) > 0 && !slices.ContainsFunc(a.keys, func(known []byte) bool { return bytes.Equal(known, keyDER) }) {
		a.keys = append(a.keys, keyDER)
		a.hasUnsavedKey = a.directory != ""
	}
	if !a.hasUnsavedKey {
		return nil
	}
	err := writeFile(a.directory, AuthorityKeyFile, encodePEMBlocks(keyBlockType, a.keys...))
	a.hasUnsavedKey = err != nil
	return err
}

// GetLifetime returns the validity period of the certificates that a issues.
func (a *Authority) GetLifetime() time.Duration { return cmp.Or(a.Lifetime, CertificateLifetime) }

// CheckNewestKey returns an error unless a can sign for the newest authority of its policy.
func (a *Authority) CheckNewestKey() error {
	authorities := a.current.Load().authorities
	_, err := a.findKey(authorities[len(authorities)-1])
	return err
}

// FindAddedKey returns the private key, in PKCS #8 form, of the authority that replaces the first one of policy.
// It returns nil if no replacement is in progress, or a lacks that key.
func (a *Authority) FindAddedKey(policy *certificatev1.Policy) []byte {
	parsed, err := parsePolicy(policy)
	if err != nil || len(parsed.authorities) < 2 {
		return nil
	}
	key, err := a.findKey(parsed.authorities[1])
	if err != nil {
		return nil
	}
	keyDER, _ := x509.MarshalPKCS8PrivateKey(key) // The key was parsed from that form.
	return keyDER
}

// findKey returns the private key of issuer.
func (a *Authority) findKey(issuer *x509.Certificate) (*ecdsa.PrivateKey, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, der := range slices.Backward(a.keys) {
		parsed, err := x509.ParsePKCS8PrivateKey(der)
		if err != nil {
			return nil, fmt.Errorf("parse %s: %w", AuthorityKeyFile, err)
		}
		if key, isECDSA := parsed.(*ecdsa.PrivateKey); isECDSA && key.PublicKey.Equal(issuer.PublicKey) {
			return key, nil
		}
	}
	return nil, fmt.Errorf("%s lacks the key of %q", AuthorityKeyFile, issuer.Subject.CommonName)
}

// IssueCertificate returns a DER certificate for publicKeyDER (PKIX form).
// A controller's certificate also serves the API, at addresses, APIServerName and the policy's names.
func (a *Authority) IssueCertificate(
	role Role, name string, publicKeyDER []byte, addresses ...netip.Addr,
) ([]byte, error) {
	identity := Identity{ClusterID: a.ClusterID(), Role: role, Name: name}
	if err := identity.Validate(); err != nil {
		return nil, err
	}
	publicKey, err := x509.ParsePKIXPublicKey(publicKeyDER)
	if err != nil {
		return nil, fmt.Errorf("public_key of %s: %w", identity, err)
	}
	var ipAddresses []net.IP
	for _, address := range addresses {
		ipAddresses = append(ipAddresses, address.AsSlice())
	}
	return a.signCertificate(identity, max(a.GetPolicy().Version, a.MinPolicyVersion), publicKey, ipAddresses)
}

// RenewCertificate returns a DER certificate that differs from current in its validity period, and follows the
// policy. It does not verify current. A revocation of current also covers the result, even one not yet known here.
func (a *Authority) RenewCertificate(current *x509.Certificate) ([]byte, error) {
	identity, err := ParseIdentity(current)
	if err != nil {
		return nil, err
	}
	return a.signCertificate(identity, getPolicyVersion(current), current.PublicKey, current.IPAddresses)
}

func (a *Authority) signCertificate(
	identity Identity, policyVersion uint64, publicKey any, addresses []net.IP,
) ([]byte, error) {
	policy := a.current.Load()
	issuer := policy.authorities[policy.SigningIndex]
	key, err := a.findKey(issuer)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity.String(), SerialNumber: strconv.FormatUint(policyVersion, 10)},
		URIs:        []*url.URL{identity.buildURI()},
		DNSNames:    policy.listDNSNames(identity.Role),
		NotBefore:   time.Now().Add(-clockSkewAllowance),
		NotAfter:    time.Now().Add(a.GetLifetime()),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if identity.Role == RoleController {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		template.IPAddresses = addresses
	}
	return x509.CreateCertificate(rand.Reader, template, issuer, publicKey, key)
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

// SignPolicy sets the signature of policy. Its first authority signs, because every process already trusts that one.
func (a *Authority) SignPolicy(policy *certificatev1.Policy) error {
	parsed, err := parsePolicy(policy)
	if err != nil {
		return err
	}
	key, keyErr := a.findKey(parsed.authorities[0])
	content, contentErr := encodeUnsignedPolicy(policy)
	if err := errors.Join(keyErr, contentErr); err != nil {
		return err
	}
	policy.Signature, err = crypto.SignMessage(key, rand.Reader, content, crypto.SHA256)
	return err
}
