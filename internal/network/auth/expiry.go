package auth

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// overdueShare is the share of its lifetime after which a certificate that has not been renewed is a problem.
const overdueShare = 0.75

// GetLifetimePoint returns the time at which share of the certificate's lifetime has elapsed.
func GetLifetimePoint(certificate *x509.Certificate, share float64) time.Time {
	issueTime := certificate.NotBefore.Add(clockSkewAllowance)
	return issueTime.Add(time.Duration(share * float64(certificate.NotAfter.Sub(issueTime))))
}

// GetPeerVerificationTime returns the later of the current time and the start of the certificate's validity. No
// certificate is postdated on purpose: its signer's clock was ahead, and its holder needs a connection to renew it.
func GetPeerVerificationTime(certificate *x509.Certificate) time.Time {
	if now := time.Now(); now.After(certificate.NotBefore) {
		return now
	}
	return certificate.NotBefore
}

// CheckValidity returns the reason for which peers refuse the certificate, or nil.
func (c *Credentials) CheckValidity() error {
	_, err := c.trust.VerifyCertificate(c.Certificate(), c.identity.Role)
	return err
}

// CheckRenewal returns an error if the certificate should have been renewed by now.
func (c *Credentials) CheckRenewal() error {
	certificate := c.Certificate()
	if time.Now().Before(GetLifetimePoint(certificate, overdueShare)) {
		return nil
	}
	return fmt.Errorf("the certificate of %s has not been renewed, and expires at %s", c.identity,
		certificate.NotAfter.Format(time.RFC3339))
}

// IsOutdated reports whether the policy asks for another issuer, or other DNS names, than the certificate has.
func (c *Credentials) IsOutdated() bool {
	policy := c.trust.current.Load()
	certificate := c.Certificate()
	return policy.findIssuer(certificate.AuthorityKeyId) < int(policy.SigningIndex) ||
		!slices.Equal(certificate.DNSNames, policy.listDNSNames(c.identity.Role))
}

func (p *parsedPolicy) listDNSNames(role Role) []string {
	if role != RoleController {
		return nil
	}
	return append([]string{APIServerName}, p.ApiNames...)
}
