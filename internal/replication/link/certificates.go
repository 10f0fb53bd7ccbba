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
	client := renewal.Client{Credentials: c.config.Credentials, LocalAddress: c.config.LocalAddress}
	return client.RenewCertificate(ctx, c.listRenewalAddresses(), certificate)
}

// listRenewalAddresses returns the controllers to which the member has a direct link, or all if there is none. The
// configured addresses can include removed controllers.
func (c *Client) listRenewalAddresses() (linked []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for address, r := range c.routes {
		if !r.needsLink(false) {
			linked = append(linked, address)
		}
	}
	if len(linked) == 0 {
		return slices.Collect(maps.Keys(c.routes))
	}
	return linked
}
