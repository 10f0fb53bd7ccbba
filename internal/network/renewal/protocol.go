// Package renewal keeps the credentials of a running process valid. It follows the cluster's
// certificate policy, renews certificates in time, and lets a controller inspect them.
//
// A controller signs for itself, a frontend or gateway asks a controller, and a host asks a frontend,
// which relays the request. A renewal keeps the public key, so a relay cannot gain anything from it.
package renewal

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
)

const (
	callTimeout        = 3 * time.Second
	maxRenewalAttempts = 3
)

var protocol = wire.Protocol{Name: "fathom-certificate/1", MaxFrameSize: 4 << 20}

// RenewFunc returns a new certificate, in DER form, for the identity and key of certificate.
type RenewFunc func(ctx context.Context, certificate *x509.Certificate) ([]byte, error)

// AddService makes endpoint also answer inspections and, with renew, renewals.
func AddService(endpoint *wire.Endpoint, credentials *auth.Credentials, renew RenewFunc) {
	endpoint.AddProtocol(protocol, auth.AllRoles, func(ctx context.Context, conn *wire.Conn) {
		var request certificatev1.Request
		if conn.ReadMessageWithTimeout(&request, callTimeout) != nil {
			return
		}
		response := &certificatev1.Response{}
		if len(request.Certificate) == 0 && conn.Peer.Role == auth.RoleController {
			response.Inspection = credentials.Inspect()
		} else {
			response = answerRenewal(ctx, request.Certificate, renew)
		}
		// The caller retries if the response is lost.
		_ = conn.WriteMessageWithTimeout(response, callTimeout)
	})
}

func answerRenewal(ctx context.Context, certificateDER []byte, renew RenewFunc) *certificatev1.Response {
	certificate, err := x509.ParseCertificate(certificateDER)
	if err != nil {
		return &certificatev1.Response{Error: err.Error()}
	}
	renewed, err := renew(ctx, certificate)
	if err != nil {
		return &certificatev1.Response{Error: err.Error()}
	}
	return &certificatev1.Response{Certificate: renewed}
}

// Client makes the calls of one process.
type Client struct {
	Credentials *auth.Credentials
	// LocalAddress, if valid, is the source address of its connections.
	LocalAddress netip.Addr
}

// RenewCertificate asks up to maxRenewalAttempts of addresses in random order, until one succeeds.
func (c Client) RenewCertificate(
	ctx context.Context, addresses []string, certificate *x509.Certificate,
) ([]byte, error) {
	var response *certificatev1.Response
	err := errors.New("no server that renews certificates is known")
	for _, index := range rand.Perm(len(addresses))[:min(len(addresses), maxRenewalAttempts)] {
		response, err = c.callServer(ctx, addresses[index], &certificatev1.Request{Certificate: certificate.Raw})
		if err == nil {
			break
		}
	}
	return response.GetCertificate(), err
}

// InspectServer describes the certificates of the process at address, and of its hosts.
func (c Client) InspectServer(ctx context.Context, address string) (*certificatev1.Inspection, error) {
	response, err := c.callServer(ctx, address, &certificatev1.Request{})
	return response.GetInspection(), err
}

func (c Client) callServer(
	ctx context.Context, address string, request *certificatev1.Request,
) (*certificatev1.Response, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	endpoint := wire.NewEndpoint(c.Credentials, protocol, auth.RoleController, auth.RoleFrontend, auth.RoleGateway)
	endpoint.LocalAddress = c.LocalAddress
	conn, err := endpoint.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if err := conn.WriteMessage(request); err != nil {
		return nil, err
	}
	response := &certificatev1.Response{}
	if err := conn.ReadMessage(response); err != nil {
		return nil, err
	}
	if response.Error != "" {
		return nil, fmt.Errorf("%s: %s", conn.Peer, response.Error)
	}
	return response, nil
}
