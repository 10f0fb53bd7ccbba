package core

import (
	"bytes"
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/netipcodec"
)

const (
	// leadingGatewayCount covers the two gateways that a host uses, and its first standby.
	leadingGatewayCount = 3
	// A frontend is balanced within imbalancePercent, plus imbalanceSlack, of the mean session count.
	imbalancePercent = 10
	imbalanceSlack   = 8
	// rebalanceRate is the number of hosts per second that all frontends together
	// redirect to one underloaded frontend; it limits that one's TLS handshakes.
	rebalanceRate = 500
	// minPeerServingTime is how long a peer must have served without lagging to be sent hosts
	// for balance. A peer that its hosts left because it is slow is thus not refilled.
	minPeerServingTime = 3 * time.Second
	// drainBatchSize is the number of hosts that a draining frontend redirects per tick.
	drainBatchSize = 250
	// redirectRetryDelay is the time after which a host that has not left may be redirected again.
	redirectRetryDelay = time.Second
)

// gatewayRanks orders the states of usable gateways; a lower rank is preferred.
var gatewayRanks = map[feedv1.MemberState]int{
	feedv1.MemberState_MEMBER_STATE_SERVING:      0,
	feedv1.MemberState_MEMBER_STATE_LAGGING:      1,
	feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE: 2,
	feedv1.MemberState_MEMBER_STATE_DRAINING:     3,
}

type gateway struct {
	address []byte
	hash    uint64
	rank    int
}

// peer is another frontend, which has been serving since servingSince.
type peer struct {
	*feedv1.MemberInfo
	servingSince time.Duration
}

func (p peer) canTakeHosts(now time.Duration) bool {
	return p.GetLoad() == 0 && now-p.servingSince >= minPeerServingTime
}

// membership is what the frontend derives from the cluster's membership.
type membership struct {
	latest   *feedv1.Membership
	gateways []gateway
	// gatewayLoad is the mean load of the serving gateways.
	gatewayLoad float64
	// frontendList is nil until a frontend is serving.
	frontendList *sessionv1.FrontendList
	// peers holds the other serving frontends.
	peers      []peer
	isDraining bool
}

func (f *Frontend) updateMembership(latest *feedv1.Membership) {
	if latest == nil || latest == f.membership.latest {
		return
	}
	f.membership.latest = latest
	if f.membership.updateGateways(latest.Gateways) {
		f.broadcast(partGateways)
	}
	if f.membership.updateFrontends(f.now, latest.Frontends, f.config.Name) {
		f.broadcast(partFrontends)
	}
}

// updateGateways reports whether the hosts' pools change. An empty pool never replaces another.
func (m *membership) updateGateways(members []*feedv1.Member) bool {
	var gateways []gateway
	var totalLoad, servingCount float64
	for _, member := range members {
		rank, isUsable := gatewayRanks[member.State]
		address, err := netip.ParseAddrPort(member.Info.GetAddress())
		if !isUsable || err != nil {
			continue
		}
		encoded := netipcodec.Encode(address)
		gateways = append(gateways, gateway{address: encoded, hash: xxhash.Sum64(encoded), rank: rank})
		if member.State == feedv1.MemberState_MEMBER_STATE_SERVING {
			totalLoad += float64(member.Info.Load)
			servingCount++
		}
	}
	m.gatewayLoad = totalLoad / max(1, servingCount)
	isSame := func(a, b gateway) bool { return a.rank == b.rank && bytes.Equal(a.address, b.address) }
	if len(gateways) == 0 || slices.EqualFunc(gateways, m.gateways, isSame) {
		return false
	}
	m.gateways = gateways
	return true
}

// updateFrontends reports whether the list for hosts changes.
func (m *membership) updateFrontends(now time.Duration, members []*feedv1.Member, ownName string) bool {
	var addresses []string
	previousPeers := m.peers
	m.peers = nil
	for _, member := range members {
		if member.State != feedv1.MemberState_MEMBER_STATE_SERVING && member.State != feedv1.MemberState_MEMBER_STATE_LAGGING {
			continue
		}
		addresses = append(addresses, member.Info.GetAddress())
		if member.Name != ownName && member.State == feedv1.MemberState_MEMBER_STATE_SERVING {
			current := peer{member.Info, now}
			if index := slices.IndexFunc(previousPeers, func(p peer) bool { return p.GetAddress() == current.GetAddress() }); index >= 0 {
				current.servingSince = previousPeers[index].servingSince
			}
			m.peers = append(m.peers, current)
		}
	}
	if len(addresses) == 0 || slices.Equal(addresses, m.frontendList.GetAddresses()) {
		return false
	}
	m.frontendList = &sessionv1.FrontendList{Addresses: addresses}
	return true
}

// orderGateways returns the pool of one host, or nil if no gateway is known. The order
// within a rank is a rendezvous hash, so hosts spread evenly, and a gateway that
// joins or leaves moves only its own share of them. leadingHash covers the addresses and ranks
// of the first leadingGatewayCount.
func (m *membership) orderGateways(hostID uint64) (pool *sessionv1.GatewayPool, leadingHash uint64) {
	if len(m.gateways) == 0 {
		return nil, 0
	}
	ordered := slices.Clone(m.gateways)
	for i := range ordered {
		ordered[i].hash = mixHash(hostID, ordered[i].hash)
	}
	slices.SortFunc(ordered, func(a, b gateway) int { return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.hash, b.hash)) })
	pool = &sessionv1.GatewayPool{Addresses: make([][]byte, len(ordered))}
	for i, gateway := range ordered {
		pool.Addresses[i] = gateway.address
		if gateway.rank == 0 {
			pool.PreferredCount++
		}
		if i < leadingGatewayCount {
			leadingHash = mixHash(leadingHash+uint64(gateway.rank), gateway.hash)
		}
	}
	return pool, leadingHash
}

// HasGateways reports whether a gateway has been known. From then on, a host has a pool no later than its next port.
func (f *Frontend) HasGateways() bool { return len(f.membership.gateways) > 0 }

// StartDrain makes the frontend refuse new hosts and redirect its own.
func (f *Frontend) StartDrain() { f.membership.isDraining = true }

// IsDraining reports whether StartDrain has been called.
func (f *Frontend) IsDraining() bool { return f.membership.isDraining }

// IsDrained reports whether no host is connected, or no other frontend could take one.
func (f *Frontend) IsDrained() bool { return len(f.openSessions) == 0 || len(f.membership.peers) == 0 }

func (f *Frontend) redirectForDrain() {
	if f.membership.isDraining {
		f.redirectSessions(drainBatchSize, f.membership.peers)
	}
}

// rebalanceSessions moves part of this frontend's excess to underloaded peers, such as one
// that has just started. An overloaded frontend, such as the first one that was ready after a
// restart of all, uses every peer below the mean. It is called once per second.
func (f *Frontend) rebalanceSessions() {
	peers := f.membership.peers
	totalCount := len(f.openSessions)
	for _, peer := range peers {
		totalCount += int(peer.GetSessionCount())
	}
	meanCount := totalCount / (len(peers) + 1)
	excessCount, tolerance := len(f.openSessions)-meanCount, meanCount*imbalancePercent/100+imbalanceSlack
	listPeersBelow := func(count int) []peer {
		return slices.DeleteFunc(slices.Clone(peers), func(p peer) bool {
			return int(p.GetSessionCount()) >= count || !p.canTakeHosts(f.now)
		})
	}
	targets := listPeersBelow(meanCount - tolerance)
	if len(targets) == 0 && excessCount > tolerance {
		targets = listPeersBelow(meanCount)
	}
	// Without a quorum the session counts in the membership may be old.
	if excessCount > 0 && f.staleness < maxStaleness {
		// Each frontend above the mean fills its share of the targets' room.
		totalExcessCount, roomCount := excessCount, 0
		for _, p := range peers {
			totalExcessCount += max(0, int(p.GetSessionCount())-meanCount)
		}
		for _, target := range targets {
			roomCount += min(rebalanceRate, (meanCount-int(target.GetSessionCount())+1)/2)
		}
		f.redirectSessions(max(1, roomCount*excessCount/totalExcessCount), targets)
	}
}

// redirectSessions asks up to limit hosts to move to one of targets.
func (f *Frontend) redirectSessions(limit int, targets []peer) {
	for _, session := range f.openSessions {
		if limit == 0 || len(targets) == 0 {
			return
		}
		if session.redirectAddress != "" && f.now-session.redirectedAt < redirectRetryDelay {
			continue
		}
		limit--
		f.counters.RedirectCount++
		session.redirectAddress = targets[mixHash(session.hostID, uint64(f.now/time.Second))%uint64(len(targets))].GetAddress()
		session.redirectedAt = f.now
		session.dirtyParts |= partRedirect
		f.scheduleSession(session)
	}
}
