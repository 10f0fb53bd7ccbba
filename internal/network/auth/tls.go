package auth

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"time"

	"golang.org/x/time/rate"
)

// refusalLog limits the log entries about peers that keep retrying with an invalid certificate.
var refusalLog = rate.Sometimes{First: 10, Interval: 10 * time.Second}

// NewMutualConfig returns a configuration for either end of a connection between
// processes. The handshake fails unless the peer belongs to the same cluster, has
// one of peerRoles and negotiates protocol, an ALPN name that ends in its version.
func (c *Credentials) NewMutualConfig(protocol string, peerRoles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// One classical key exchange keeps a handshake cheap when every host reconnects at once.
		CurvePreferences:            []tls.CurveID{tls.X25519},
		NextProtos:                  []string{protocol},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		ClientAuth:                  tls.RequireAnyClientCert,
		// VerifyConnection replaces host name verification with identity verification.
		InsecureSkipVerify: true,
		GetCertificate:     func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.getCertificate(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return c.getCertificate(), nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol != protocol {
				return fmt.Errorf("peer negotiated protocol %q: expected %q", state.NegotiatedProtocol, protocol)
			}
			certificate := state.PeerCertificates[0]
			_, err := c.trust.VerifyCertificateAt(certificate, GetPeerVerificationTime(certificate), peerRoles...)
			if err == nil {
				return nil
			}
			refusalLog.Do(func() { slog.Warn("refused a peer's certificate", "error", err) })
			return &certificateError{err, certificate.Subject.CommonName}
		},
	}
}

// NewAPIServerConfig returns the configuration of an HTTPS server whose clients authenticate with tokens.
func (c *Credentials) NewAPIServerConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS13,
		NextProtos:     []string{"h2", "http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return c.getCertificate(), nil },
	}
}

// NewAPIClientConfig returns the configuration of an HTTPS client that accepts any controller of the cluster.
func (t *Trust) NewAPIClientConfig() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: t.current.Load().pool, ServerName: APIServerName}
}
