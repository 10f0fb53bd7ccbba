package pki

import (
	"context"
	"crypto/ecdsa"
	"crypto/x509"
	"net/netip"
	"strconv"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

const maxCertificateAddresses = 16

// IssueCertificate implements ClusterService.
func (m *Manager) IssueCertificate(
	ctx context.Context, request *fathomv1.IssueCertificateRequest,
) (*fathomv1.IssueCertificateResponse, error) {
	if len(request.GetCertificate()) > 0 {
		return m.renewCertificate(ctx, request)
	}
	if err := CheckPublicKey("public_key", request.GetPublicKey()); err != nil {
		return nil, err
	}
	// The certificate states the policy's version, which must include an earlier revocation of its name.
	if err := m.inspector.mergeServerPolicies(ctx, false); err != nil {
		return nil, apierror.ConvertWriteError(apierror.NewNotSaved(err))
	}
	if _, err := m.issuer.readPolicy(ctx); err != nil {
		return nil, err
	}
	identity, err := m.resolveIdentity(ctx, request)
	if err != nil {
		return nil, err
	}
	role := identity.Role
	count := len(request.GetAddresses())
	if count > maxCertificateAddresses || count > 0 && role != auth.RoleController {
		return nil, apierror.New(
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
	certificate, err := m.issuer.Authority.IssueCertificate(role, identity.Name, request.GetPublicKey(), addresses...)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	if err := access.RecordAction(ctx, request, "target", identity.String()); err != nil {
		return nil, err
	}
	return &fathomv1.IssueCertificateResponse{Certificate: certificate}, nil
}

func (m *Manager) renewCertificate(
	ctx context.Context, request *fathomv1.IssueCertificateRequest,
) (*fathomv1.IssueCertificateResponse, error) {
	if _, err := m.issuer.readPolicy(ctx); err != nil {
		return nil, err
	}
	current, err := x509.ParseCertificate(request.Certificate)
	if err != nil || !request.EqualVT(&fathomv1.IssueCertificateRequest{Certificate: request.Certificate}) {
		return nil, apierror.New(
			connect.CodeInvalidArgument, "certificate of %d bytes: expected X.509 DER, and no other field",
			len(request.Certificate),
		)
	}
	renewed, err := m.issuer.renewIfValidAt(current, current.NotAfter)
	if err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	if err := access.RecordAction(ctx, request, "target", current.Subject.CommonName); err != nil {
		return nil, err
	}
	return &fathomv1.IssueCertificateResponse{Certificate: renewed}, nil
}

// resolveIdentity returns the identity of the process that request names.
func (m *Manager) resolveIdentity(
	ctx context.Context, request *fathomv1.IssueCertificateRequest,
) (auth.Identity, error) {
	role := auth.Role(input.NormalizeKeyword(request.GetRole()))
	var name string
	var err error
	switch {
	case role == auth.RoleHost:
		name, err = m.getHostIdentityName(ctx, request)
	case role != auth.RoleController && role != auth.RoleFrontend && role != auth.RoleGateway:
		err = apierror.New(
			connect.CodeInvalidArgument, "role %.100q: expected controller, frontend, gateway or host",
			request.GetRole(),
		)
	case request.GetHostId() != 0:
		err = apierror.New(connect.CodeInvalidArgument, "host_id %d: valid only for role host", request.GetHostId())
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
func (m *Manager) getHostIdentityName(
	ctx context.Context, request *fathomv1.IssueCertificateRequest,
) (string, error) {
	err := m.shards.WaitForShard(ctx, model.SystemShard)
	if err != nil {
		return "", err
	}
	var host model.Host
	switch {
	case request.GetHostId() == 0:
		host, err = m.shards.System.FindHost(request.GetName())
	case request.GetName() != "":
		err = apierror.New(
			connect.CodeInvalidArgument, "name %.100q, host_id %d: only one may be set", request.GetName(),
			request.GetHostId(),
		)
	default:
		host = m.shards.System.FindHostByID(request.GetHostId())
		if host.ID == 0 {
			err = apierror.New(connect.CodeNotFound, "host_id %d: no such host", request.GetHostId())
		}
	}
	if err == nil && host.Fenced {
		err = apierror.New(connect.CodeFailedPrecondition, "name %q: the host is fenced", host.Name)
	}
	return strconv.FormatUint(host.ID, 10), err
}

// CheckPublicKey refuses a request's field unless it holds a public key that the authority can certify.
func CheckPublicKey(field string, publicKeyDER []byte) error {
	key, _ := x509.ParsePKIXPublicKey(publicKeyDER)
	if _, ok := key.(*ecdsa.PublicKey); !ok {
		return apierror.New(
			connect.CodeInvalidArgument, "%s of %d bytes: not an ECDSA public key in PKIX DER form", field,
			len(publicKeyDER),
		)
	}
	return nil
}
