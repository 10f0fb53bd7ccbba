package auth

import (
	"crypto/x509"
	"io"
	"strconv"
	"sync/atomic"
	"time"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
)

// Peer is the verified other end of an open connection.
type Peer struct {
	summary
	local      *Credentials
	connection io.Closer
	isInvalid  atomic.Bool
}

// summary holds what the policy and the renewal schedule need to know about a certificate.
type summary struct {
	identity      Identity
	issuerKeyID   []byte
	policyVersion uint64
	overdueTime   time.Time
	expireTime    time.Time
}

func summarizeCertificate(identity Identity, certificate *x509.Certificate) summary {
	return summary{
		identity:      identity,
		issuerKeyID:   certificate.AuthorityKeyId,
		policyVersion: getPolicyVersion(certificate),
		overdueTime:   GetLifetimePoint(certificate, overdueShare),
		expireTime:    certificate.NotAfter,
	}
}

// RegisterPeer closes connection as soon as the peer's verified certificate is revoked, or its authority retired.
func (c *Credentials) RegisterPeer(identity Identity, certificate *x509.Certificate, connection io.Closer) *Peer {
	peer := &Peer{summary: summarizeCertificate(identity, certificate), local: c, connection: connection}
	c.trust.mutex.Lock()
	defer c.trust.mutex.Unlock()
	c.trust.peers[peer] = struct{}{}
	// The policy may have changed since the handshake verified the certificate.
	peer.closeIfInvalid(c.trust.current.Load())
	return peer
}

func (p *Peer) closeIfInvalid(policy *parsedPolicy) {
	if policy.findIssuer(p.issuerKeyID) < 0 || policy.isRevoked(p.identity, p.policyVersion) {
		p.isInvalid.Store(true)
		go p.connection.Close()
	}
}

// IsInvalid reports whether a policy has ended the connection, which may still be open. It accepts a nil peer.
func (p *Peer) IsInvalid() bool { return p != nil && p.isInvalid.Load() }

// IsRevoked reports whether the current policy revokes the peer's certificate, also after Unregister.
// It accepts a nil peer.
func (p *Peer) IsRevoked() bool {
	return p != nil && p.local.trust.current.Load().isRevoked(p.identity, p.policyVersion)
}

// Unregister must be called when the connection is closed. It accepts a nil peer.
func (p *Peer) Unregister() {
	if p == nil {
		return
	}
	trust := p.local.trust
	trust.mutex.Lock()
	defer trust.mutex.Unlock()
	delete(trust.peers, p)
}

// CloseConnections closes the connections that c authenticated, so that the peers see its current certificate.
func (c *Credentials) CloseConnections() {
	c.trust.mutex.Lock()
	defer c.trust.mutex.Unlock()
	for peer := range c.trust.peers {
		if peer.local == c {
			go peer.connection.Close()
		}
	}
}

// Inspect describes the certificate of this process, and those of the hosts that are connected to it.
func (c *Credentials) Inspect() *certificatev1.Inspection {
	policy := c.trust.current.Load()
	own := summarizeCertificate(c.identity, c.Certificate())
	inspection := &certificatev1.Inspection{PolicyVersion: c.getSavedPolicyVersion(), ExpireTime: own.expireTime.Unix()}
	inspection.Policy = policy.Policy
	inspection.ReplacedPolicies = policy.replacedPolicies
	now := time.Now()
	addCertificate := func(certificate *summary) {
		inspection.ExpireTime = min(inspection.ExpireTime, certificate.expireTime.Unix())
		if policy.findIssuer(certificate.issuerKeyID) < int(policy.SigningIndex) {
			inspection.Outdated = append(inspection.Outdated, certificate.identity.String())
		}
		if now.After(certificate.overdueTime) {
			inspection.Overdue = append(inspection.Overdue, certificate.identity.String())
		}
	}
	addCertificate(&own)
	c.trust.mutex.Lock()
	defer c.trust.mutex.Unlock()
	for peer := range c.trust.peers {
		if peer.identity.Role == RoleHost {
			addCertificate(&peer.summary)
			hostID, _ := strconv.ParseUint(peer.identity.Name, 10, 64) // No host has ID 0.
			inspection.ConnectedHostIds = append(inspection.ConnectedHostIds, hostID)
		}
	}
	return inspection
}
