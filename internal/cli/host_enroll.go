package cli

import (
	"context"
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/agent"
	"fathom.example/fathom/internal/base/durable"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

const underlayAddressUsage = "`IP:PORT` of the agent's Geneve socket"

// pendingKeyFile holds the key of an unfinished enrollment, so that a retry sends the same request.
const pendingKeyFile = "pending.key"

func newHostEnrollCommand() *cobra.Command {
	s := &session{}
	enrollment := &fathomv1.HostEnrollment{}
	var directory string
	command := s.newCommand(
		"enroll NAME",
		"Register a host and write its agent's credentials",
		func(ctx context.Context, arguments []string) error {
			enrollment.Name = arguments[0]
			if directory == "" {
				directory = filepath.Base(enrollment.Name)
			}
			return s.enrollHost(ctx, enrollment, directory)
		},
	)
	s.addRequestIDFlag()
	s.flags.StringVar(&enrollment.UnderlayAddress, "underlay-address", "", underlayAddressUsage)
	s.flags.StringVar(&directory, "credentials", "", "`directory` to write the key and certificates to (default ./NAME)")
	requireFlags(command, "underlay-address")
	return command
}

func (s *session) enrollHost(ctx context.Context, enrollment *fathomv1.HostEnrollment, directory string) error {
	if _, err := os.Stat(filepath.Join(directory, auth.CertificateFile)); err == nil {
		return newUsageError("--credentials %q: the directory already holds a certificate", directory)
	}
	trust, err := auth.ParseTrust([]byte(s.client.Config().CACertificate))
	if err != nil {
		return err
	}
	keyPath := filepath.Join(directory, pendingKeyFile)
	keyDER, publicKeyDER, err := loadOrGenerateKey(keyPath)
	if err != nil {
		return err
	}
	enrollment.PublicKey = publicKeyDER
	response, err := s.client.EnrollHosts(
		ctx, &fathomv1.EnrollHostsRequest{RequestId: s.requestID, Hosts: []*fathomv1.HostEnrollment{enrollment}},
	)
	if err != nil {
		return err
	}
	host := response.Hosts[0]
	credentials, err := auth.NewCredentials(trust, host.Certificate, keyDER)
	if err == nil {
		err = s.saveAgentAddresses(ctx, enrollment.UnderlayAddress, directory)
	}
	if err == nil {
		err = credentials.Save(directory)
	}
	if err == nil {
		err = os.Remove(keyPath)
	}
	if err != nil {
		return fmt.Errorf("host %s is enrolled, but its credentials were not written: %w", host.Name, err)
	}
	object := output.Object{
		"name":        host.Name,
		"id":          fmt.Sprint(host.Id),
		"credentials": directory,
		"version":     response.Version,
	}
	return s.printObject(object, output.Table{Columns: "name id credentials version"})
}

// saveAgentAddresses lets the agent start from its credentials directory alone.
func (s *session) saveAgentAddresses(ctx context.Context, underlayAddress, directory string) error {
	status, err := s.client.GetStatus(ctx, &fathomv1.GetStatusRequest{})
	if err != nil {
		return err
	}
	var addresses agent.Addresses
	addresses.UnderlayAddress, err = netip.ParseAddrPort(input.Trim(underlayAddress))
	if err != nil {
		return err
	}
	for _, frontend := range status.Frontends {
		addresses.Frontends = append(addresses.Frontends, frontend.Address)
	}
	return addresses.Save(directory)
}

// saveAddressesOfHost is saveAgentAddresses for an enrolled host.
func (s *session) saveAddressesOfHost(ctx context.Context, name, directory string) error {
	response, err := s.client.GetHost(ctx, &fathomv1.GetHostRequest{Name: name})
	if err != nil {
		return err
	}
	if err := durable.CreateDirectory(directory); err != nil {
		return err
	}
	return s.saveAgentAddresses(ctx, response.GetHost().GetUnderlayAddress(), directory)
}

func loadOrGenerateKey(path string) (keyDER, publicKeyDER []byte, err error) {
	keyDER, err = os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		keyDER, publicKeyDER, err = auth.GenerateKey()
		if err != nil {
			return nil, nil, err
		}
		if err := durable.CreateDirectory(filepath.Dir(path)); err != nil {
			return nil, nil, err
		}
		return keyDER, publicKeyDER, durable.WriteFile(path, keyDER, 0o600)
	}
	if err != nil {
		return nil, nil, err
	}
	key, err := x509.ParsePKCS8PrivateKey(keyDER)
	signer, isSigner := key.(crypto.Signer)
	if err != nil || !isSigner {
		return nil, nil, fmt.Errorf("%s is not a PKCS #8 signing key", path)
	}
	publicKeyDER, err = x509.MarshalPKIXPublicKey(signer.Public())
	return keyDER, publicKeyDER, err
}
