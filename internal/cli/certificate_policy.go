package cli

import (
	"context"
	"errors"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/cli/output"
)

var certificateStatusTable = output.Table{
	Columns: "version expire_time overdue revoked api_names next_step blocking_count blocking",
}

func newCertificateStatusCommand() *cobra.Command {
	s := &session{}
	return s.newCommand("status", "Show the earliest expiry, the revocations, and what blocks a replacement of the CA",
		func(ctx context.Context, _ []string) error {
			request := &fathomv1.GetCertificateStatusRequest{}
			return s.printResponse(certificateStatusTable)(s.client.GetCertificateStatus(ctx, request))
		})
}

func (s *session) updateCertificatePolicy(ctx context.Context, request *fathomv1.UpdateCertificatePolicyRequest) error {
	request.RequestId = s.requestID
	response, err := s.client.UpdateCertificatePolicy(ctx, request)
	if response.GetUnknownName() {
		s.printWarning("name %q: no running %s has it, so check its spelling; the revocation is saved",
			request.GetRevoke().GetName(), request.GetRevoke().GetRole())
	}
	return s.printResponse(output.Table{Columns: "version"})(response, err)
}

func newCertificateRevokeCommand() *cobra.Command {
	s := &session{}
	command := s.newCommand(
		"revoke ROLE NAME",
		"Revoke every certificate issued to a process so far, and end its connections",
		func(ctx context.Context, arguments []string) error {
			owner := &fathomv1.CertificateOwner{Role: arguments[0], Name: arguments[1]}
			change := &fathomv1.UpdateCertificatePolicyRequest_Revoke{Revoke: owner}
			return s.updateCertificatePolicy(ctx, &fathomv1.UpdateCertificatePolicyRequest{Change: change})
		},
	)
	s.addRequestIDFlag()
	return command
}

func newCertificateUpdateCommand() *cobra.Command {
	s := &session{}
	names := &fathomv1.DNSNames{}
	command := s.newCommand(
		"update",
		"Set the DNS names in the controllers' API certificates",
		func(ctx context.Context, _ []string) error {
			change := &fathomv1.UpdateCertificatePolicyRequest_ApiNames{ApiNames: names}
			return s.updateCertificatePolicy(ctx, &fathomv1.UpdateCertificatePolicyRequest{Change: change})
		},
	)
	s.flags.StringSliceVar(&names.Names, "api-name", nil, "DNS `names` that replace the current ones")
	requireFlags(command, "api-name")
	s.addRequestIDFlag()
	return command
}

func newAuthorityCommand() *cobra.Command {
	return newGroupCommand("ca", "Replace the cluster's certificate authority in three steps: add, activate, retire",
		newAuthorityStepCommand("add", "Create a new CA, which every daemon then trusts beside the current one"),
		newAuthorityStepCommand("activate", "Sign with the new CA; clients that do not trust it yet lose access"),
		newAuthorityStepCommand("retire", "Stop trusting the previous CA"))
}

func newAuthorityStepCommand(step, summary string) *cobra.Command {
	s := &session{timeoutIsWait: true}
	command := s.newCommand(
		step, summary, func(ctx context.Context, _ []string) error { return s.advanceAuthority(ctx, step) },
	)
	command.Long = summary + ".\n\nThe command waits up to --timeout until every daemon has completed the step before.\n" +
		"It updates ca_certificate in its own configuration file."
	s.addRequestIDFlag()
	return command
}

func (s *session) advanceAuthority(ctx context.Context, step string) error {
	deadline := time.Now().Add(s.timeout)
	change := &fathomv1.UpdateCertificatePolicyRequest_AuthorityStep{AuthorityStep: step}
	for {
		status, err := s.refreshAuthorities(ctx)
		if err != nil {
			return err
		}
		canWait := status.NextStep == step && time.Now().Before(deadline)
		if !canWait || status.BlockingCount == 0 {
			_, err = s.client.UpdateCertificatePolicy(ctx, &fathomv1.UpdateCertificatePolicyRequest{RequestId: s.requestID, Change: change})
			if err == nil {
				return s.printResponse(output.Table{Columns: "version next_step"})(s.refreshAuthorities(ctx))
			}
			// A process that has reconnected since status can block the step. The refusal of a --request-id is final.
			isBlocked := errors.Is(err, client.ErrRefused) && connect.CodeOf(err) == connect.CodeFailedPrecondition
			if !canWait || !isBlocked || s.requestID != "" {
				return err
			}
		}
		if err := notify.Sleep(ctx, keyPollInterval); err != nil {
			return err
		}
	}
}

// refreshAuthorities returns the certificate status. If the cluster's authorities differ from
// those in the configuration file, it saves them there, and connects again.
func (s *session) refreshAuthorities(ctx context.Context) (*fathomv1.CertificateStatus, error) {
	status, err := s.client.GetCertificateStatus(ctx, &fathomv1.GetCertificateStatusRequest{})
	if err != nil || status.CaCertificate == s.client.Config().CACertificate {
		return status, err
	}
	if err := client.ReplaceCACertificate(s.configPath, status.CaCertificate); err != nil {
		return nil, err
	}
	s.client.Close()
	return status, s.connect()
}
