package core

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"time"

	certificatev1 "fathom.example/fathom/api/fathom/certificate/v1"
	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/offload"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/netipcodec"
	"fathom.example/fathom/internal/session/sessioncodec"
	"fathom.example/fathom/internal/session/sessionorder"
)

// gatewayRanks orders the states of usable gateways; a lower rank is preferred.
var gatewayRanks = map[feedv1.MemberState]int{
	feedv1.MemberState_MEMBER_STATE_SERVING:      0,
	feedv1.MemberState_MEMBER_STATE_LAGGING:      1,
	feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE: 2,
	feedv1.MemberState_MEMBER_STATE_DRAINING:     3,
}

// reserveRank is that of a listed gateway that the membership does not offer.
const reserveRank = 4

// revocationDelay exceeds the time after a revocation for which the membership still has that gateway.
const revocationDelay = 3 * time.Second

// departureAnnouncementTime is how long ticks name a gateway that has left. A late host gets few of them.
const departureAnnouncementTime = 4 * time.Second

type gateway struct {
	address []byte
	hash    uint64
	rank    int
	zone    string
	// leftAt is the time at which rank rose above maxPreferredRank, or 0.
	leftAt time.Duration
}

// peer is another frontend, which has been serving since servingSince.
type peer struct {
	*feedv1.MemberInfo
	key          uint64
	servingSince time.Duration
}

// membership is what the frontend derives from the cluster's membership.
type membership struct {
	latest  *feedv1.Membership
	ownZone string
	// servers and policy are the replica's. gateways has poolMembers, all of which servers permits, and the reserve gateways.
	servers     *model.ServerList
	policy      *certificatev1.Policy
	poolMembers []*feedv1.Member
	gateways    []gateway
	monitor     gatewayMonitor
	// The version of policy last rose at policyChangedAt. acceptedPolicyVersions has, by name, the latest one under which a
	// gateway is known to have had a valid certificate.
	policyChangedAt        time.Duration
	acceptedPolicyVersions map[string]uint64
	// gatewayLoad is the mean load of the serving gateways.
	gatewayLoad float64
	// frontendList is nil until a frontend is known.
	frontendList *sessionv1.FrontendList
	// peers holds the other serving frontends.
	peers       []peer
	failedPeers failedPeers
}

// update returns the parts that hosts must be sent again.
func (m *membership) update(now time.Duration, latest *feedv1.Membership, ownName string, requiredFrontendCount int) (changed partSet) {
	if latest == nil || latest == m.latest {
		return 0
	}
	m.latest = latest
	for _, member := range latest.Frontends {
		if member.Name == ownName && member.Info.GetZone() != m.ownZone {
			m.ownZone = member.Info.GetZone()
			changed |= partStandbyGateways
		}
	}
	m.recordAcceptedGateways(now)
	if m.updateGateways(now, latest.Gateways) {
		changed |= partGateways
	}
	m.failedPeers.update(now, latest.Frontends, ownName)
	if m.updateFrontends(now, latest.Frontends, ownName, requiredFrontendCount) {
		changed |= partFrontends
	}
	return changed
}

func (m *membership) hasGatewayCapacity() bool { return m.gatewayLoad < offload.LowGatewayLoad }

// updateServerList returns the parts that hosts must be sent again. It is called as soon as the replica has servers, so that
// no update names a gateway together with an index at or after its removal.
func (m *membership) updateServerList(now time.Duration, servers *model.ServerList, policy *certificatev1.Policy) partSet {
	if servers == m.servers && policy == m.policy {
		return 0
	}
	if policy.GetVersion() != m.policy.GetVersion() {
		m.policyChangedAt = now
	}
	m.servers, m.policy = servers, policy
	if m.updateGateways(now, m.latest.GetGateways()) {
		return partGateways
	}
	return 0
}

// selectPoolMembers returns those of members that hosts may use.
func (m *membership) selectPoolMembers(members []*feedv1.Member) []*feedv1.Member {
	return slices.DeleteFunc(slices.Clone(members), func(member *feedv1.Member) bool {
		_, isUsable := gatewayRanks[member.State]
		_, err := netip.ParseAddrPort(member.Info.GetAddress())
		return !isUsable || err != nil || m.servers != nil &&
			(!m.servers.Permits(model.RoleGateway, member.Name, member.Info.GetAddress()) || m.servers.IsSuspended(member.Name))
	})
}

// recordAcceptedGateways is called for a new membership. A name that was revoked may have a new certificate, which only its
// presence there shows.
func (m *membership) recordAcceptedGateways(now time.Duration) {
	if len(m.policy.GetRevocations()) == 0 || now-m.policyChangedAt < revocationDelay {
		return
	}
	if m.acceptedPolicyVersions == nil {
		m.acceptedPolicyVersions = map[string]uint64{}
	}
	for _, member := range m.latest.Gateways {
		if member.State != feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE {
			m.acceptedPolicyVersions[member.Name] = m.policy.Version
		}
	}
}

// listReserveGateways returns the listed gateways that selected lacks. One that is stopped, starting or unknown to a restarted
// controller may serve later, when no controller or frontend can tell the hosts. It omits a gateway whose certificate may be
// revoked, and returns none if selected is empty, because the hosts' own pools are then better.
func (m *membership) listReserveGateways(selected []*feedv1.Member) []*feedv1.Member {
	if len(selected) == 0 || m.servers == nil {
		return nil
	}
	var reserves []*feedv1.Member
	for _, server := range m.servers.Servers {
		identity := model.RoleGateway + "/" + server.Name
		isSelected := func(member *feedv1.Member) bool { return member.Name == server.Name }
		isRevocation := func(revocation *certificatev1.Revocation) bool {
			return revocation.Identity == identity && revocation.Version > m.acceptedPolicyVersions[server.Name]
		}
		if server.Role == model.RoleGateway && !slices.ContainsFunc(selected, isSelected) && !slices.ContainsFunc(m.policy.GetRevocations(), isRevocation) {
			// Another zone would make hosts suspect all other gateways of a cluster with one zone when their frontend fails.
			info := &feedv1.MemberInfo{Address: server.Address, Zone: m.ownZone}
			reserves = append(reserves, &feedv1.Member{Name: server.Name, State: feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE, Info: info})
		}
	}
	return m.selectPoolMembers(reserves)
}

// updateGateways reports whether the hosts' pools change. Only removals from the server list can empty the pool. Hosts then
// keep the one that they have.
func (m *membership) updateGateways(now time.Duration, members []*feedv1.Member) bool {
	var gateways []gateway
	var totalLoad, servingCount float64
	selected := m.selectPoolMembers(members)
	isCurrent := len(selected) > 0
	if !isCurrent {
		selected = m.selectPoolMembers(m.poolMembers)
	}
	m.poolMembers = selected
	for index, member := range slices.Concat(selected, m.listReserveGateways(selected)) {
		encoded := netipcodec.Encode(netip.MustParseAddrPort(member.Info.GetAddress()))
		gateways = append(gateways, gateway{
			address: encoded, hash: sessioncodec.HashGateway(encoded), rank: gatewayRanks[member.State],
			zone: member.Info.GetZone(),
		})
		if index >= len(selected) {
			gateways[index].rank = reserveRank
		}
		if isCurrent && member.State == feedv1.MemberState_MEMBER_STATE_SERVING {
			totalLoad += float64(member.Info.Load)
			servingCount++
		}
	}
	m.gatewayLoad = totalLoad / max(1, servingCount)
	isSame := func(a, b gateway) bool {
		return a.rank == b.rank && a.zone == b.zone && bytes.Equal(a.address, b.address)
	}
	if slices.EqualFunc(gateways, m.gateways, isSame) {
		return false
	}
	for _, previous := range m.gateways {
		index := slices.IndexFunc(gateways, func(candidate gateway) bool { return candidate.hash == previous.hash })
		if index >= 0 && gateways[index].rank > maxPreferredRank {
			gateways[index].leftAt = cmp.Or(previous.leftAt, now)
		}
	}
	m.gateways = gateways
	return true
}

// listTickSuspicions returns the hashes of the suspected gateways, and of those that have just left while another one serves.
// The new pool can wait for seconds in a connection that retransmits, while the host's ticks still arrive.
func (m *membership) listTickSuspicions() []uint64 {
	hashes := m.monitor.listAnnounced()
	if !slices.ContainsFunc(m.gateways, func(candidate gateway) bool { return candidate.rank == 0 }) {
		return hashes
	}
	for _, candidate := range m.gateways {
		if candidate.leftAt != 0 && m.monitor.now-candidate.leftAt < departureAnnouncementTime && !slices.Contains(hashes, candidate.hash) {
			hashes = append(hashes, candidate.hash)
		}
	}
	return hashes
}

// countRequiredFrontends returns the number of frontends that can hold all hosts despite the tolerated imbalance.
func (f *Frontend) countRequiredFrontends() int {
	return 1 + f.state.Registry.HostCount()*(100+imbalancePercent)/100/f.config.MaxSessionCount
}

// updateFrontends reports whether the list for hosts changes. A frontend stays in it while it is unresponsive or
// starting, because every change is a message to every host and a write to its disk, just when hosts fail over.
func (m *membership) updateFrontends(now time.Duration, members []*feedv1.Member, ownName string, requiredFrontendCount int) bool {
	list := &sessionv1.FrontendList{}
	previousPeers := m.peers
	m.peers = nil
	for _, member := range members {
		if member.State == feedv1.MemberState_MEMBER_STATE_DRAINING {
			continue
		}
		list.Addresses = append(list.Addresses, member.Info.GetAddress())
		list.Zones = append(list.Zones, member.Info.GetZone())
		if member.Info.GetIsSlow() {
			list.SlowAddresses = append(list.SlowAddresses, member.Info.GetAddress())
		}
		if member.Name != ownName && member.State == feedv1.MemberState_MEMBER_STATE_SERVING {
			current := peer{member.Info, sessionorder.HashAddress(member.Info.GetAddress()), now}
			index := slices.IndexFunc(previousPeers, func(p peer) bool { return p.GetAddress() == current.GetAddress() })
			if index >= 0 {
				current.servingSince = previousPeers[index].servingSince
			}
			m.peers = append(m.peers, current)
		}
	}
	// Hosts choose slow frontends last, so after the loss of a zone the remaining ones would have to hold all of them.
	if len(list.Addresses)-len(list.Addresses)/spareDivisor-len(list.SlowAddresses) < requiredFrontendCount {
		list.SlowAddresses = nil
	}
	if len(list.Addresses) == 0 || list.EqualVT(m.frontendList) {
		return false
	}
	m.frontendList = list
	return true
}
