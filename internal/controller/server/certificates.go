package server

import (
	"context"
	"crypto/ecdsa"
	"crypto/x509"
	"log/slog"
	"net/netip"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

const maxCertificateAddresses = 16

// IssueCertificate implements ClusterService.
func (s *clusterService) IssueCertificate(ctx context.Context, request *fathomv1.IssueCertificateRequest) (*fathomv1.IssueCertificateResponse, error) {
	if err := checkPublicKey("public_key", request.GetPublicKey()); err != nil {
		return nil, err
	}
	role := auth.Role(strings.ToLower(strings.TrimSpace(request.GetRole())))
	var name string
	var err error
	switch {
	case role == auth.RoleHost:
		name, err = s.getHostIdentityName(ctx, request)
	case role != auth.RoleController && role != auth.RoleFrontend && role != auth.RoleGateway:
		err = newError(connect.CodeInvalidArgument, "role %.100q: expected controller, frontend, gateway or host", request.GetRole())
	case request.GetHostId() != 0:
		err = newError(connect.CodeInvalidArgument, "host_id %d: valid only for role host", request.GetHostId())
	default:
		name, err = input.NormalizeName("name", request.GetName())
	}
	if err != nil {
		return nil, err
	}
	if count := len(request.GetAddresses()); count > maxCertificateAddresses || count > 0 && role != auth.RoleController {
		return nil, newError(connect.CodeInvalidArgument, "addresses: has %d elements; a controller may have %d, other roles none", count, maxCertificateAddresses)
	}
	addresses := make([]netip.Addr, len(request.GetAddresses()))
	for index, address := range request.GetAddresses() {
		if addresses[index], err = input.ParseAddress("addresses", address); err != nil {
			return nil, err
		}
	}
	certificate, err := s.authority.IssueCertificate(role, name, request.GetPublicKey(), addresses...)
	if err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	slog.Info("audit", "action", "IssueCertificateRequest", "target", string(role)+"/"+name, "token", getCaller(ctx).GetName())
	return &fathomv1.IssueCertificateResponse{Certificate: certificate}, nil
}

// getHostIdentityName returns the decimal ID of the requested host, which must be enrolled and not fenced.
func (s *clusterService) getHostIdentityName(ctx context.Context, request *fathomv1.IssueCertificateRequest) (string, error) {
	err := s.shards.waitForShard(ctx, model.SystemShard)
	if err != nil {
		return "", err
	}
	var host model.Host
	switch {
	case request.GetHostId() == 0:
		host, err = s.shards.findHost(request.GetName())
	case request.GetName() != "":
		err = newError(connect.CodeInvalidArgument, "name %.100q, host_id %d: only one may be set", request.GetName(), request.GetHostId())
	default:
		s.shards.system.Read(func(state machine.SystemState) { host, _ = state.Registry.Replica().Host(request.GetHostId()) })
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
		return newError(connect.CodeInvalidArgument, "%s of %d bytes: not an ECDSA public key in PKIX DER form", field, len(publicKeyDER))
	}
	return nil
}
