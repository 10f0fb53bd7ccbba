package pki

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/shards"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/renewal"
)

const (
	maxInspectionInterval = time.Minute
	// inspectionsPerLifetime shortens the interval in a cluster whose certificates are valid only briefly.
	inspectionsPerLifetime = 16
	maxListedIdentityCount = 1000
)

// certificateInspector asks all servers for the state of their certificates, and of their hosts' certificates.
type certificateInspector struct {
	issuer  *Issuer
	members *fleet.Querier
	// latest is the result of the last periodic inspection, or nil.
	latest atomic.Pointer[clusterInspection]
	// isPolicyCompared has a bool for each policyComparison that was attempted.
	isPolicyCompared sync.Map
}

// clusterInspection describes the certificates of the whole cluster. Its lists of ROLE/NAME are sorted.
type clusterInspection struct {
	expireTime time.Time
	overdue    []string
	// outdated holds the processes that lack the policy or a certificate of the signing authority, or did not answer.
	outdated []string
	// connectedHostIDs holds the hosts whose certificates were inspected.
	connectedHostIDs []uint64
}

// listServers returns the feed address of each controller, frontend and gateway that is not revoked, by ROLE/NAME.
func (i *certificateInspector) listServers() map[string]string {
	addresses := map[string]string{}
	for _, controller := range i.issuer.Shards.Node.Members() {
		addresses["controller/"+controller.Name] = shards.DecodeMetadata(controller).FeedAddress
	}
	for _, role := range []auth.Role{auth.RoleFrontend, auth.RoleGateway} {
		for _, member := range i.members.Hub.ListMembers(role) {
			addresses[member.Identity.String()] = member.Info.GetFeedAddress()
		}
	}
	return addresses
}

func (i *certificateInspector) inspectCluster(ctx context.Context) *clusterInspection {
	result := &clusterInspection{expireTime: i.issuer.Credentials.Certificate().NotAfter}
	policyVersion := i.issuer.Authority.GetPolicy().GetVersion()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	addresses := i.listServers()
	for _, server := range i.issuer.Shards.Node.ListServers() {
		if name := fleet.GetServerIdentity(server).String(); addresses[name] == "" {
			result.outdated = append(result.outdated, name)
		}
	}
	for name, address := range addresses {
		calls.Go(func() {
			answer, err := renewal.Client{Credentials: i.issuer.Credentials}.InspectServer(ctx, address)
			i.scheduleMerge(name, answer)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil || answer.GetPolicyVersion() < policyVersion {
				result.outdated = append(result.outdated, name)
			}
			if err == nil && answer.GetExpireTime() < result.expireTime.Unix() {
				result.expireTime = time.Unix(answer.GetExpireTime(), 0)
			}
			result.outdated = append(result.outdated, answer.GetOutdated()...)
			result.overdue = append(result.overdue, answer.GetOverdue()...)
			result.connectedHostIDs = append(result.connectedHostIDs, answer.GetConnectedHostIds()...)
		})
	}
	calls.Wait()
	// A frontend keeps the standby connection of a dead host for minutes, also after its fence.
	result.outdated = i.resolveHostNames(slices.DeleteFunc(result.outdated, i.isRetiredHost))
	result.overdue = i.resolveHostNames(slices.DeleteFunc(result.overdue, i.isRetiredHost))
	return result
}

// parseHostID returns 0 unless identity is host/ID.
func parseHostID(identity string) uint64 {
	hostID, err := strconv.ParseUint(strings.TrimPrefix(identity, "host/"), 10, 64)
	if err != nil {
		return 0
	}
	return hostID
}

func (i *certificateInspector) isRetiredHost(identity string) bool {
	hostID := parseHostID(identity)
	return hostID != 0 && i.issuer.Shards.System.IsHostRetired(hostID)
}

// resolveHostNames replaces the IDs of hosts with their names, and returns the identities sorted and without duplicates.
func (i *certificateInspector) resolveHostNames(identities []string) []string {
	for index, identity := range identities {
		if host := i.issuer.Shards.System.FindHostByID(parseHostID(identity)); host.ID != 0 {
			identities[index] = "host/" + host.Name
		}
	}
	slices.Sort(identities)
	return slices.Compact(identities)
}

// inspectPeriodically keeps latest current until ctx ends.
func (i *certificateInspector) inspectPeriodically(ctx context.Context) {
	interval := min(maxInspectionInterval, i.issuer.Authority.GetLifetime()/inspectionsPerLifetime)
	for notify.Sleep(ctx, interval) == nil {
		i.latest.Store(i.inspectCluster(ctx))
	}
}

// restorePolicyPeriodically calls restoreLocalPolicy and mergeServerPolicies until ctx ends.
func (i *certificateInspector) restorePolicyPeriodically(ctx context.Context) {
	for notify.Sleep(ctx, renewal.CheckInterval) == nil {
		i.restoreLocalPolicy(ctx)
		// The next iteration retries after a failure.
		_ = i.mergeServerPolicies(ctx, true)
	}
}

// restoreLocalPolicy saves this controller's policy in the system shard if a restore has left an older one there.
func (i *certificateInspector) restoreLocalPolicy(ctx context.Context) {
	replicated := i.issuer.AdoptPolicy()
	local := i.issuer.Authority.GetPolicy()
	if local.GetVersion() <= replicated.GetVersion() {
		return
	}
	// A failure is retried at the next call.
	_ = i.issuer.proposePolicy(ctx, &commandv1.SetCertificatePolicy{
		Policy: local, BaseVersion: replicated.GetVersion(), AuthorityKey: i.issuer.Authority.FindAddedKey(local),
	})
}

// AddToStatus adds the result of the last inspection, and the peers that are being refused, to response.
func (m *Manager) AddToStatus(response *fathomv1.GetStatusResponse) {
	latest := cmp.Or(m.inspector.latest.Load(), &clusterInspection{expireTime: m.issuer.Credentials.Certificate().NotAfter})
	response.CertificateExpireTime = latest.expireTime.UTC().Format(time.RFC3339)
	if count := len(latest.overdue); count > 0 {
		response.Problems = append(
			response.Problems,
			fmt.Sprintf("%d certificates were not renewed in time, and the first expires at %s: %s",
				count, response.CertificateExpireTime, apierror.JoinExamples(latest.overdue)),
		)
	}
	response.Problems = append(response.Problems, describeRefusals(m.issuer.Credentials.Refusals.ListRefusals())...)
}

// describeRefusals reports processes that appear nowhere else in the status, because a refused peer has no trusted name.
func describeRefusals(refusals []auth.Refusal) (problems []string) {
	listedCount := min(len(refusals), apierror.MaxNameCount)
	for _, refusal := range refusals[:listedCount] {
		problems = append(problems, fmt.Sprintf("TLS handshakes from %s fail: %s", refusal.Address, refusal.Reason))
	}
	if len(refusals) > listedCount {
		problems = append(problems, fmt.Sprintf("TLS handshakes from at least %d more peers fail", len(refusals)-listedCount))
	}
	return problems
}

// GetCertificateStatus implements ClusterService.
func (m *Manager) GetCertificateStatus(
	ctx context.Context, _ *fathomv1.GetCertificateStatusRequest,
) (*fathomv1.CertificateStatus, error) {
	// 'cluster add' issues a certificate with the version in the status.
	if err := m.inspector.mergeServerPolicies(ctx, false); err != nil {
		return nil, err
	}
	policy, err := m.issuer.readPolicy(ctx)
	if err != nil {
		return nil, err
	}
	found := m.inspector.inspectCluster(ctx)
	status := &fathomv1.CertificateStatus{
		Version:       policy.Version,
		CaCertificate: string(m.issuer.Authority.EncodePEM()),
		NextStep:      getNextAuthorityStep(policy),
		ApiNames:      policy.ApiNames,
		ExpireTime:    found.expireTime.UTC().Format(time.RFC3339),
		Overdue:       found.overdue[:min(len(found.overdue), maxListedIdentityCount)],
	}
	for _, revocation := range policy.Revocations {
		if !strings.HasPrefix(revocation.Identity, access.TokenIdentityPrefix) {
			status.Revoked = append(status.Revoked, revocation.Identity)
		}
	}
	status.Revoked = m.inspector.resolveHostNames(status.Revoked)
	if status.NextStep == machine.KeyStepAdd {
		return status, nil
	}
	// A disconnected host may have acknowledged the policy without having renewed its certificate.
	blockingHosts := m.listUnfencedHosts()
	blockingHosts.Remove(found.connectedHostIDs...)
	maps.Copy(blockingHosts, m.findHostsWithoutKeySet(ctx))
	blocking := found.outdated
	for hostID := range blockingHosts {
		blocking = append(blocking, fmt.Sprint("host/", hostID))
	}
	blocking = m.inspector.resolveHostNames(blocking)
	status.Blocking = blocking[:min(len(blocking), maxListedIdentityCount)]
	status.BlockingCount = uint32(len(blocking))
	return status, nil
}
