package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/output"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
)

func newCertificateCommand() *cobra.Command {
	return newGroupCommand("certificate", "Issue, renew and revoke the certificates of daemons (operators only)",
		newCertificateStatusCommand(), newCertificateRevokeCommand(), newCertificateUpdateCommand(),
		newAuthorityCommand(),
		newCertificateIssueCommand(), newCertificateRenewCommand())
}

func newCertificateIssueCommand() *cobra.Command {
	s := &session{}
	var directory string
	command := s.newCommand(
		"issue ROLE NAME",
		"Write new credentials for a frontend, a gateway or an enrolled host",
		func(ctx context.Context, arguments []string) error {
			if _, err := os.Stat(filepath.Join(directory, auth.CertificateFile)); err == nil {
				return newUsageError(
					"--credentials %q: the directory already holds a certificate; "+
						"use 'fathom certificate renew', or remove a revoked one",
					directory,
				)
			}
			if auth.Role(input.NormalizeKeyword(arguments[0])) == auth.RoleController {
				return newUsageError("role %q: use 'fathom cluster add'", arguments[0])
			}
			trust, err := auth.ParseTrust([]byte(s.client.Config().CACertificate))
			if err != nil {
				return err
			}
			keyDER, publicKeyDER, err := auth.GenerateKey()
			if err != nil {
				return err
			}
			response, err := s.client.IssueCertificate(
				ctx, &fathomv1.IssueCertificateRequest{Role: arguments[0], Name: arguments[1], PublicKey: publicKeyDER},
			)
			if err != nil {
				return err
			}
			if auth.Role(input.NormalizeKeyword(arguments[0])) == auth.RoleHost {
				if err := s.saveAddressesOfHost(ctx, arguments[1], directory); err != nil {
					return err
				}
			}
			return s.saveCredentials(directory, trust, response.GetCertificate(), keyDER)
		},
	)
	s.flags.StringVar(&directory, "credentials", "", "`directory` to write the key and certificates to")
	requireFlags(command, "credentials")
	return command
}

func newCertificateRenewCommand() *cobra.Command {
	s := &session{}
	var directory string
	command := s.newOfflineCommand(
		"renew",
		"Renew a certificate that a daemon could not renew by itself",
		func(ctx context.Context, _ []string) error {
			return s.renewCertificate(ctx, directory)
		},
	)
	command.Long = command.Short + ".\n\n" +
		"The key stays the same, and a running daemon uses the new certificate from its next handshake."
	s.flags.StringVar(&s.configPath, "config", "", "client configuration `file`; not needed for a controller")
	s.flags.StringVar(&directory, "credentials", "", "the daemon's credentials `directory`")
	requireFlags(command, "credentials")
	return command
}

func (s *session) renewCertificate(ctx context.Context, directory string) error {
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, auth.CertificateFile),
		filepath.Join(directory, auth.KeyFile))
	if err != nil {
		return fmt.Errorf("--credentials %q: %w", directory, err)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(pair.PrivateKey)
	if err != nil {
		return err
	}
	trust, err := auth.LoadTrust(directory)
	if err != nil {
		return err
	}
	identity, err := auth.ParseIdentity(pair.Leaf)
	if err != nil {
		return err
	}
	var certificateDER []byte
	if identity.Role == auth.RoleController {
		certificateDER, err = signControllerCertificate(directory, pair.Leaf)
	} else {
		certificateDER, err = s.requestRenewal(ctx, pair.Leaf)
	}
	if err != nil {
		return err
	}
	return s.saveCredentials(directory, trust, certificateDER, keyDER)
}

func signControllerCertificate(directory string, current *x509.Certificate) ([]byte, error) {
	authority, err := auth.LoadAuthority(directory)
	if err != nil {
		return nil, err
	}
	return authority.RenewCertificate(current)
}

func (s *session) requestRenewal(ctx context.Context, current *x509.Certificate) ([]byte, error) {
	err := s.connect()
	if err != nil {
		return nil, err
	}
	defer s.client.Close()
	request := &fathomv1.IssueCertificateRequest{Certificate: current.Raw}
	response, err := s.client.IssueCertificate(ctx, request)
	return response.GetCertificate(), err
}

func (s *session) saveCredentials(directory string, trust *auth.Trust, certificateDER, keyDER []byte) error {
	credentials, err := auth.NewCredentials(trust, certificateDER, keyDER)
	if err != nil {
		return err
	}
	if issuer := credentials.Identity().ClusterID; issuer != trust.ClusterID() {
		return fmt.Errorf(
			"--credentials %q belong to cluster %s: the client configuration is for cluster %s", directory,
			trust.ClusterID(), issuer,
		)
	}
	if err := credentials.Save(directory); err != nil {
		return err
	}
	object := output.Object{
		"identity":    credentials.Identity().String(),
		"credentials": directory,
		"expire_time": credentials.Certificate().NotAfter.UTC().Format(time.RFC3339),
	}
	return s.printObject(object, output.Table{Columns: "identity credentials expire_time"})
}
