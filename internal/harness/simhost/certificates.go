package simhost

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"fathom.example/fathom/internal/base/durable"
	"fathom.example/fathom/internal/network/renewal"
)

// renewedCertificates is the directory of the certificates that replace those of the enrollment.
type renewedCertificates string

func (r renewedCertificates) getPath(hostNumber uint32) string {
	return filepath.Join(string(r), fmt.Sprintf("host-%d.der", hostNumber))
}

// loadCertificate returns the newest certificate of an enrolled host.
func (r renewedCertificates) loadCertificate(entry enrolledHost) ([]byte, error) {
	certificate, err := os.ReadFile(r.getPath(entry.Number))
	if errors.Is(err, fs.ErrNotExist) {
		return entry.Certificate, nil
	}
	return certificate, err
}

// maintainCertificates renews and saves the certificates of hosts until ctx ends.
func (r renewedCertificates) maintainCertificates(ctx context.Context, hosts []*simulatedHost) {
	var renewers []*renewal.Renewer
	for _, h := range hosts {
		renewer := h.agent.NewRenewer()
		renew := renewer.Renew
		renewer.Renew = func(ctx context.Context, current *x509.Certificate) ([]byte, error) {
			certificate, err := renew(ctx, current)
			if err != nil {
				return nil, err
			}
			return certificate, durable.WriteFile(r.getPath(h.number), certificate, 0o644)
		}
		renewers = append(renewers, renewer)
	}
	renewal.Run(ctx, renewers...)
}
