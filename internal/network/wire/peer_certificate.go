package wire

import "fathom.example/fathom/internal/network/auth"

// DescribeCertificate describes the peer's certificate, also after Close.
func (c *Conn) DescribeCertificate() auth.PeerCertificate {
	return c.registration.DescribeCertificate()
}
