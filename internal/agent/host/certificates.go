package host

import (
	"context"
	"crypto/x509"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/network/renewal"
)

// NewRenewer returns what maintains the host's certificate, through its frontends. The caller runs it.
func (h *Host) NewRenewer() *renewal.Renewer {
	readSlice := func() (*certificatev1.Policy, []string) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		if running := h.running.Load(); running != nil {
			return running.machine.GetCertificatePolicy(), running.machine.GetFrontendList().GetAddresses()
		}
		return nil, nil
	}
	return &renewal.Renewer{
		Credentials: h.config.Credentials,
		GetPolicy: func() *certificatev1.Policy {
			policy, _ := readSlice()
			return policy
		},
		Renew: func(ctx context.Context, certificate *x509.Certificate) ([]byte, error) {
			_, frontends := readSlice()
			client := renewal.Client{Credentials: h.config.Credentials, LocalAddress: h.config.UnderlayAddress.Addr()}
			return client.RenewCertificate(ctx, frontends, certificate)
		},
	}
}
