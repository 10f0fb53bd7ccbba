// Package successor decides which hosts a frontend calls after another frontend has become unresponsive.
// It has no goroutines, I/O or clock. journal/frontend-failover.md compares the alternatives.
//
// No frontend knows which hosts the failed one had. Each calls every host that has no session with it,
// and that prefers it among the serving frontends. Hosts whose frontend works ignore the call.
package successor

import (
	"net/netip"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/session/sessioncall"
)

const (
	// PollInterval is the period at which the frontend calls Poll while IsActive.
	PollInterval = 5 * time.Millisecond
	// campaignDuration is the time for which hosts are called after a failure. It outlasts their own timeouts.
	campaignDuration = 15 * time.Second
	// answerTimeout is the time for which an unanswered call counts against Config.MaxPendingCount.
	answerTimeout = 150 * time.Millisecond
	// roundInterval is the minimum time between two passes over all hosts.
	roundInterval = 500 * time.Millisecond
	// maxExaminedCount keeps a call of Poll near a millisecond. Most examined hosts prefer another frontend.
	maxExaminedCount  = 16_384
	maxNoticesPerPoll = 256
	// urgencyRetention keeps the hosts whose changes were made between a failure and its detection.
	urgencyRetention = 600 * time.Millisecond
)

// Config connects a Caller to its frontend.
type Config struct {
	// Address is the frontend's session address.
	Address string
	State   *model.State
	// HasSession reports whether a host has an open session with this frontend.
	HasSession func(hostID uint64) bool
	// IsCongested reports whether this frontend has reached its capacity.
	IsCongested func() bool
	// MaxPendingCount bounds the calls that have not led to a session yet, so that hosts
	// arrive at the rate at which they are accepted, and an urgent one finds a short queue.
	MaxPendingCount int
}

// Datagram is a call that is ready to be sent.
type Datagram struct {
	Destination netip.AddrPort
	Data        []byte
}

type urgentHost struct {
	id       uint64
	markedAt time.Duration
}

// Caller is not safe for concurrent use, and its methods must not run during a change of Config.State.
type Caller struct {
	config     Config
	membership *feedv1.Membership
	call       sessionv1.Call
	// peerKeys holds the keys of the other serving frontends.
	peerKeys    []uint64
	ownState    feedv1.MemberState
	activeUntil time.Duration

	urgentHosts []urgentHost
	// noticeHostIDs holds the hosts that have yet to be told of the suspected gateways.
	noticeHostIDs []uint64
	needsNotices  bool
	// roundHostIDs holds the hosts that the current round has yet to call.
	roundHostIDs []uint64
	nextRoundAt  time.Duration
	// pendingSince is keyed by host ID.
	pendingSince map[uint64]time.Duration
}

// NewCaller returns a caller that is not active.
func NewCaller(config Config) *Caller {
	return &Caller{config: config, call: sessionv1.Call{Address: config.Address}, pendingSince: map[uint64]time.Duration{}}
}

// SetMembership starts the calls if a frontend has become unresponsive, and ends them if none is.
func (c *Caller) SetMembership(now time.Duration, membership *feedv1.Membership) {
	if membership == c.membership {
		return
	}
	c.membership = membership
	previousKeys := c.call.UnresponsiveKeys
	c.call.UnresponsiveKeys = nil
	c.peerKeys = c.peerKeys[:0]
	c.ownState = feedv1.MemberState_MEMBER_STATE_UNSPECIFIED
	for _, member := range membership.GetFrontends() {
		key := sessioncall.HashAddress(member.Info.GetAddress())
		switch {
		case member.Info.GetAddress() == c.config.Address:
			c.ownState = member.State
		case member.State == feedv1.MemberState_MEMBER_STATE_SERVING:
			c.peerKeys = append(c.peerKeys, key)
		case member.State == feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE,
			member.State == feedv1.MemberState_MEMBER_STATE_IMPAIRED:
			c.call.UnresponsiveKeys = append(c.call.UnresponsiveKeys, key)
			if !slices.Contains(previousKeys, key) {
				c.activeUntil = now + campaignDuration
				c.roundHostIDs = nil
				c.nextRoundAt = now
				c.needsNotices = true
			}
		}
	}
	previousGateways := c.call.SuspectedGateways
	c.call.SuspectedGateways = nil
	for _, member := range membership.GetGateways() {
		if member.State == feedv1.MemberState_MEMBER_STATE_LAGGING ||
			member.State == feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE {
			c.call.SuspectedGateways = append(c.call.SuspectedGateways, member.Info.GetAddress())
			c.needsNotices = c.needsNotices || !slices.Contains(previousGateways, member.Info.GetAddress())
		}
	}
}

// MarkUrgent notes that a host has a slice change or an awaited version, so that it is called first.
func (c *Caller) MarkUrgent(now time.Duration, hostID uint64) {
	for len(c.urgentHosts) > 0 && now-c.urgentHosts[0].markedAt > urgencyRetention {
		c.urgentHosts = c.urgentHosts[1:]
	}
	c.urgentHosts = append(c.urgentHosts, urgentHost{hostID, now})
}

// IsImpaired reports whether the controllers have found that this frontend's hosts should leave it.
func (c *Caller) IsImpaired() bool { return c.ownState == feedv1.MemberState_MEMBER_STATE_IMPAIRED }

// IsActive reports whether Poll may return calls.
func (c *Caller) IsActive(now time.Duration) bool {
	isServing := c.ownState == feedv1.MemberState_MEMBER_STATE_SERVING
	return isServing && len(c.call.UnresponsiveKeys) > 0 && now < c.activeUntil
}

// isFleetOverloaded distinguishes overload, in which further hosts would make this frontend fail like
// most of its peers, from the loss of those peers, after which it takes hosts for as long as it can.
func (c *Caller) isFleetOverloaded() bool {
	servingCount := len(c.peerKeys) + 1
	frontends := c.membership.GetFrontends()
	isLagging := func(member *feedv1.Member) bool { return member.State == feedv1.MemberState_MEMBER_STATE_LAGGING }
	return 2*servingCount < len(frontends) && (c.config.IsCongested() || slices.ContainsFunc(frontends, isLagging))
}

// Poll returns the calls that are due. Only a frontend that receives the feed may call it.
func (c *Caller) Poll(now time.Duration) (calls []Datagram) {
	if !c.IsActive(now) || c.isFleetOverloaded() {
		return nil
	}
	for hostID, calledAt := range c.pendingSince {
		if now-calledAt >= answerTimeout || c.config.HasSession(hostID) {
			delete(c.pendingSince, hostID)
		}
	}
	for len(c.urgentHosts) > 0 && len(c.pendingSince) < 2*c.config.MaxPendingCount {
		calls = c.appendCall(now, calls, c.urgentHosts[0].id)
		c.urgentHosts = c.urgentHosts[1:]
	}
	if len(c.roundHostIDs) == 0 && now >= c.nextRoundAt {
		c.nextRoundAt = now + roundInterval
		c.roundHostIDs = c.listHostIDs()
	}
	for range min(len(c.roundHostIDs), maxExaminedCount) {
		if len(c.pendingSince) >= c.config.MaxPendingCount {
			break
		}
		calls = c.appendCall(now, calls, c.roundHostIDs[0])
		c.roundHostIDs = c.roundHostIDs[1:]
	}
	return append(calls, c.takeNotices()...)
}

// takeNotices tells the hosts of suspected gateways ahead of their calls. When a zone
// fails, the last host is called after a second or more, and would lose packets until then.
func (c *Caller) takeNotices() (notices []Datagram) {
	if c.needsNotices && len(c.call.SuspectedGateways) > 0 {
		c.needsNotices = false
		c.noticeHostIDs = c.listHostIDs()
	}
	notice := &sessionv1.Call{UnresponsiveKeys: c.call.UnresponsiveKeys, SuspectedGateways: c.call.SuspectedGateways}
	for range min(len(c.noticeHostIDs), maxExaminedCount) {
		if len(notices) >= maxNoticesPerPoll {
			break
		}
		if host, isCandidate := c.findCandidate(c.noticeHostIDs[0]); isCandidate {
			notices = c.appendDatagram(notices, host, notice)
		}
		c.noticeHostIDs = c.noticeHostIDs[1:]
	}
	return notices
}

func (c *Caller) listHostIDs() []uint64 {
	hostIDs := make([]uint64, 0, c.config.State.Registry.HostCount())
	for host := range c.config.State.Registry.Hosts() {
		hostIDs = append(hostIDs, host.ID)
	}
	return hostIDs
}

// findCandidate returns a host that prefers this frontend and has no session with it.
func (c *Caller) findCandidate(hostID uint64) (host model.Host, isCandidate bool) {
	if !sessioncall.IsPreferred(hostID, sessioncall.HashAddress(c.config.Address), c.peerKeys) {
		return host, false
	}
	host, isRegistered := c.config.State.Registry.Host(hostID)
	return host, isRegistered && !host.Fenced && !c.config.HasSession(hostID)
}

func (c *Caller) appendCall(now time.Duration, calls []Datagram, hostID uint64) []Datagram {
	host, isCandidate := c.findCandidate(hostID)
	if _, isPending := c.pendingSince[hostID]; isPending || !isCandidate {
		return calls
	}
	c.pendingSince[hostID] = now
	return c.appendDatagram(calls, host, &c.call)
}

func (c *Caller) appendDatagram(datagrams []Datagram, host model.Host, call *sessionv1.Call) []Datagram {
	keys := c.config.State.Registry.PacketKeys()
	for _, key := range keys.GetKeys() {
		if key.Id == keys.SendingKeyId {
			datagrams = append(datagrams, Datagram{host.UnderlayAddress, sessioncall.Seal(key.Secret, host.ID, call)})
		}
	}
	return datagrams
}
