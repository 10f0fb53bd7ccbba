package pki

import (
	"cmp"
	"context"
	"net/netip"
	"sync"

	"connectrpc.com/connect"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/renewal"
)

const (
	maxRevocationCount = 1000
	maxAPINameCount    = 16
	// hostRenewalsPerSecond is the rate at which the fleet changes to a new authority.
	hostRenewalsPerSecond = 300
)

func getNextAuthorityStep(policy *certificatev1.Policy) string {
	switch {
	case len(policy.Authorities) == 1:
		return machine.KeyStepAdd
	case policy.SigningIndex == 0:
		return machine.KeyStepActivate
	default:
		return machine.KeyStepRetire
	}
}

// UpdateCertificatePolicy implements ClusterService.
func (m *Manager) UpdateCertificatePolicy(
	ctx context.Context, request *fathomv1.UpdateCertificatePolicyRequest,
) (*fathomv1.UpdateCertificatePolicyResponse, error) {
	if err := m.inspector.mergeServerPolicies(ctx, false); err != nil {
		return nil, apierror.ConvertWriteError(apierror.NewNotSaved(err))
	}
	change, err := m.issuer.newPolicyChange(ctx)
	if err != nil {
		return nil, err
	}
	var refusal error
	isNameUnknown := false
	switch kind := request.GetChange().(type) {
	case *fathomv1.UpdateCertificatePolicyRequest_Revoke:
		isNameUnknown, refusal = m.addRevocation(ctx, change.Policy, kind.Revoke)
	case *fathomv1.UpdateCertificatePolicyRequest_AuthorityStep:
		refusal = m.advanceAuthority(ctx, change, kind.AuthorityStep)
	case *fathomv1.UpdateCertificatePolicyRequest_ApiNames:
		change.Policy.ApiNames, refusal = input.ParseList("api_names", kind.ApiNames.GetNames(), maxAPINameCount,
			parseAPIName)
	default:
		refusal = apierror.New(connect.CodeInvalidArgument, "one of revoke, authority_step and api_names is required")
	}
	if shards.IsTransient(refusal) {
		return nil, refusal
	}
	if refusal == nil {
		refusal = m.issuer.Authority.SignPolicy(change.Policy)
	}
	command := &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_SetCertificatePolicy{SetCertificatePolicy: change}}
	result, err := m.writes.WriteSystem(ctx, request, request.String(), command, refusal)
	if err != nil {
		return nil, err
	}
	response := result.GetCertificatePolicy()
	response.UnknownName = isNameUnknown
	if request.GetRevoke() != nil || input.NormalizeKeyword(request.GetAuthorityStep()) == machine.KeyStepRetire {
		if err := m.waitForServers(ctx, response.GetVersion()); err != nil {
			return nil, apierror.NewIncomplete(err)
		}
	}
	return response, nil
}

// waitForServers returns once each server has saved the policy with version, or has not answered in time.
// Such a server adopts the policy before it passes on a later packet key; see policyPublisher.
func (m *Manager) waitForServers(ctx context.Context, version uint64) error {
	waitContext, cancel := context.WithTimeout(ctx, 3*renewal.CheckInterval)
	defer cancel()
	addresses := m.inspector.listServers()
	for _, revocation := range m.issuer.AdoptPolicy().GetRevocations() {
		if revocation.GetVersion() == version {
			delete(addresses, revocation.GetIdentity())
		}
	}
	var calls sync.WaitGroup
	for _, address := range addresses {
		calls.Go(func() { _ = m.issuer.waitForPolicy(waitContext, address, version) })
	}
	calls.Wait()
	return ctx.Err()
}

// parseAPIName refuses an IP address, which clients do not compare with the DNS names of a certificate.
func parseAPIName(field, value string) (string, error) {
	name, err := input.ParseDomain(field, value)
	if _, addressErr := netip.ParseAddr(cmp.Or(name, input.Trim(value))); addressErr == nil {
		return "", input.NewInvalidError(field, value,
			"must be a DNS name; each controller's certificate already has its own IP addresses")
	}
	return name, err
}

func (m *Manager) addRevocation(
	ctx context.Context, policy *certificatev1.Policy, target *fathomv1.CertificateOwner,
) (isNameUnknown bool, err error) {
	identity, err := m.resolveIdentity(ctx,
		&fathomv1.IssueCertificateRequest{Role: target.GetRole(), Name: target.GetName()})
	if err != nil {
		return false, err
	}
	_, isMember := m.inspector.listServers()[identity.String()]
	if isMember && identity.Role == auth.RoleController {
		return false, apierror.New(
			connect.CodeFailedPrecondition, "name %q: remove the controller from the cluster, which revokes it", identity.Name,
		)
	}
	setRevocation(policy, identity.String())
	if len(policy.Revocations) > maxRevocationCount {
		return false, apierror.New(
			connect.CodeResourceExhausted, "name %q: the limit of %d revocations is reached", target.GetName(),
			maxRevocationCount,
		)
	}
	// Issued certificates are not recorded, so the name may still be that of a stopped process.
	return !isMember && identity.Role != auth.RoleHost, nil
}

// advanceAuthority makes change the next step of replacing the authority.
func (m *Manager) advanceAuthority(
	ctx context.Context, change *commandv1.SetCertificatePolicy, requestedStep string,
) error {
	status, err := m.GetCertificateStatus(ctx, nil)
	if err != nil {
		return err
	}
	policy := change.Policy
	step := getNextAuthorityStep(policy)
	switch {
	case input.NormalizeKeyword(requestedStep) != step:
		return apierror.New(connect.CodeFailedPrecondition, "authority_step %.100q: the next step is %q", requestedStep,
			step)
	case status.BlockingCount > 0:
		return apierror.New(
			connect.CodeFailedPrecondition, "authority_step %q: %d processes %v have not completed the step before it",
			step, status.BlockingCount, status.Blocking[:min(len(status.Blocking), apierror.MaxNameCount)],
		)
	case step == machine.KeyStepAdd:
		var certificate []byte
		certificate, change.AuthorityKey, err = m.issuer.Authority.GenerateNextAuthority()
		policy.Authorities = append(policy.Authorities, certificate)
	case step == machine.KeyStepActivate:
		if err := m.issuer.Authority.CheckNewestKey(); err != nil {
			return apierror.New(connect.CodeFailedPrecondition, "authority_step %q: %w", step, err)
		}
		// A controller of the previous release lacks a key that a recovery has imported, and a restore can lose the shard's copy.
		change.AuthorityKey = m.issuer.Authority.FindAddedKey(policy)
		policy.SigningIndex = 1
		policy.HostRenewalWindowSeconds = uint32(m.shards.System.CountHosts() / hostRenewalsPerSecond)
	default:
		retireAuthority(policy)
	}
	return err
}

func retireAuthority(policy *certificatev1.Policy) {
	policy.Authorities = policy.Authorities[1:]
	policy.SigningIndex = 0
}
