package link

import (
	"context"
	"crypto/x509"
	"maps"
	"slices"

	"fathom.example/fathom/internal/network/renewal"
)

// RenewCertificate is a renewal.RenewFunc that asks a controller.
func (c *Client) RenewCertificate(ctx context.Context, certificate *x509.Certificate) ([]byte, error) {
	c.mutex.Lock()
	addresses := slices.Collect(maps.Keys(c.routes))
	c.mutex.Unlock()
	client := renewal.Client{Credentials: c.config.Credentials, LocalAddress: c.config.LocalAddress}
	return client.RenewCertificate(ctx, addresses, certificate)
}
