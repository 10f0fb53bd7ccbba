package auth

import "time"

// PeerCertificate is what decides whether a peer can connect again.
type PeerCertificate struct {
	PolicyVersion uint64
	ExpireTime    time.Time
}

// DescribeCertificate returns the zero value for a nil peer.
func (p *Peer) DescribeCertificate() PeerCertificate {
	if p == nil {
		return PeerCertificate{}
	}
	return PeerCertificate{PolicyVersion: p.policyVersion, ExpireTime: p.expireTime}
}

// IsVersionRevoked reports whether the policy revokes the certificates of identity that have policyVersion.
func (t *Trust) IsVersionRevoked(identity Identity, policyVersion uint64) bool {
	return t.current.Load().isRevoked(identity, policyVersion)
}
