package server

import (
	"context"
	"crypto/ecdsa"
	"crypto/x509"
	"net/netip"
	"strconv"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

const maxCertificateAddresses = 16

// IssueCertificate implements ClusterService.
func (s *clusterService) IssueCertificate(
	ctx context.Context, request *fathomv1.IssueCertificateRequest,
) (*fathomv1.IssueCertificateResponse, error) {
	if len(request.GetCertificate()) > 0 {
		return s.renewCertificate(ctx, request)
	}
	if err := checkPublicKey("public_key", request.GetPublicKey()); err != nil {
		return nil, err
	}
	// The certificate states the policy's version, which must include an earlier revocation of its name.
	if err := s.inspector.mergeServerPolicies(ctx, false); err != nil {
		return nil, convertWriteError(newNotSavedError(err))
	}
	if _, err := s.issuer.readPolicy(ctx); err != nil {
		return nil, err
	}
	identity, err := s.resolveIdentity(ctx, request)
	if err != nil {
		return nil, err
	}
	role := identity.Role
	count := len(request.GetAddresses())
	if count > maxCertificateAddresses || count > 0 && role != auth.RoleController {
		return nil, newError(
			connect.CodeInvalidArgument, "addresses: has %d elements; a controller may have %d, other roles none",
			count, maxCertificateAddresses,
		)
	}
	addresses := make([]netip.Addr, len(request.GetAddresses()))
	for index, address := range request.GetAddresses() {
		addresses[index], err = input.ParseAddress("addresses", address)
		if err != nil {
			return nil, err
		}
	}
	certificate, err := s.issuer.Authority.IssueCertificate(role, identity.Name, request.GetPublicKey(), addresses...)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	logAuditEvent(ctx, request, "target", identity.String())
	return &fathomv1.IssueCertificateResponse{Certificate: certificate}, nil
}

func (s *clusterService) renewCertificate(
	ctx context.Context, request *fathomv1.IssueCertificateRequest,
) (*fathomv1.IssueCertificateResponse, error) {
	if _, err := s.issuer.readPolicy(ctx); err != nil {
		return nil, err
	}
	current, err := x509.ParseCertificate(request.Certificate)
	if err != nil || !request.EqualVT(&fathomv1.IssueCertificateRequest{Certificate: request.Certificate}) {
		return nil, newError(
			connect.CodeInvalidArgument, "certificate of %d bytes: expected X.509 DER, and no other field",
			len(request.Certificate),
		)
	}
	renewed, err := s.issuer.renewIfValidAt(current, current.NotAfter)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	logAuditEvent(ctx, request, "target", current.Subject.CommonName)
	return &fathomv1.IssueCertificateResponse{Certificate: renewed}, nil
}

// resolveIdentity returns the identity of the process that request names.
func (s *clusterService) resolveIdentity(
	ctx context.Context, request *fathomv1.IssueCertificateRequest,
) (auth.Identity, error) {
	role := auth.Role(input.NormalizeKeyword(request.GetRole()))
	var name string
	var err error
	switch {
	case role == auth.RoleHost:
		name, err = s.getHostIdentityName(ctx, request)
	case role != auth.RoleController && role != auth.RoleFrontend && role != auth.RoleGateway:
		err = newError(
			connect.CodeInvalidArgument, "role %.100q: expected controller, frontend, gateway or host",
			request.GetRole(),
		)
	case request.GetHostId() != 0:
		err = newError(connect.CodeInvalidArgument, "host_id %d: valid only for role host", request.GetHostId())
	default:
		name, err = input.NormalizeName("name", request.GetName())
	}
	identity := auth.Identity{Role: role, Name: name}
	if invalid := identity.Validate(); err == nil && invalid != nil {
		err = connect.NewError(connect.CodeInvalidArgument, invalid)
	}
	return identity, err
}

// getHostIdentityName returns the decimal ID of the requested host, which must be enrolled and not fenced.
func (s *clusterService) getHostIdentityName(
	ctx context.Context, request *fathomv1.IssueCertificateRequest,
) (string, error) {
	err := s.shards.waitForShard(ctx, model.SystemShard)
	if err != nil {
		return "", err
	}
	var host model.Host
	switch {
	case request.GetHostId() == 0:
		host, err = s.shards.findHost(request.GetName())
	case request.GetName() != "":
		err = newError(
			connect.CodeInvalidArgument, "name %.100q, host_id %d: only one may be set", request.GetName(),
			request.GetHostId(),
		)
	default:
		host = s.shards.findHostByID(request.GetHostId())
		if host.ID == 0 {
			err = newError(connect.CodeNotFound, "host_id %d: no such host", request.GetHostId())
		}
	}
	if err == nil && host.Fenced {
		err = newError(connect.CodeFailedPrecondition, "name %q: the host is fenced", host.Name)
	}
	return strconv.FormatUint(host.ID, 10), err
}

func checkPublicKey(field string, publicKeyDER []byte) error {
	key, _ := x509.ParsePKIXPublicKey(publicKeyDER)
	if _, ok := key.(*ecdsa.PublicKey); !ok {
		return newError(
			connect.CodeInvalidArgument, "%s of %d bytes: not an ECDSA public key in PKIX DER form", field,
			len(publicKeyDER),
		)
	}
	return nil
}
