package link

import (
	"context"
	"maps"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/feed"
)

const (
	// awaitedVersionLifetime is how long a frontend watches for an awaited version. The heartbeats carry a later clearance.
	awaitedVersionLifetime = 2 * time.Second
	// minFrontendSilence shows that a frontend has missed a heartbeat.
	minFrontendSilence = feed.HeartbeatInterval * 3 / 2
)

// ComputeClearanceInterval returns the least time between two requests for clearances, and between two answers of one
// frontend. It limits a controller to 20,000 such messages per second in each direction.
func ComputeClearanceInterval(frontendCount int) time.Duration {
	return max(time.Millisecond, time.Duration(frontendCount)*50*time.Microsecond)
}

type awaitedVersion struct {
	*queryv1.AwaitedVersion
	receivedAt time.Time
}

// clearanceQueue holds the clearance for a link's next request. Its size is bounded by the number of hosts, however long
// the link stalls.
type clearanceQueue struct {
	// unsent is nil if the link has had the latest clearance. Its sessions are replaced by those of unsentSessions.
	unsent         *queryv1.Clearance
	unsentSessions map[uint64]*queryv1.SessionRecord
	// hasStarted is true once all sessions have been queued, and isCompleteSent once they have been taken.
	hasStarted, isCompleteSent bool
	awaited                    []awaitedVersion
}

func (q *clearanceQueue) addSessions(records []*queryv1.SessionRecord) {
	if q.unsentSessions == nil && len(records) > 0 {
		q.unsentSessions = make(map[uint64]*queryv1.SessionRecord, len(records))
	}
	for _, record := range records {
		q.unsentSessions[record.HostId] = record
	}
}

// takeClearance returns nil if nothing is queued.
func (q *clearanceQueue) takeClearance() *queryv1.Clearance {
	latest := q.unsent
	if latest == nil {
		return nil
	}
	message := latest.CopyWithoutSessions()
	message.IsComplete, message.Sessions = !q.isCompleteSent, slices.Collect(maps.Values(q.unsentSessions))
	q.unsent, q.unsentSessions, q.isCompleteSent = nil, nil, true
	return message
}

// removeAwaited removes the versions that clearance covers or that have expired, and reports whether it covers one.
func (q *clearanceQueue) removeAwaited(clearance *queryv1.Clearance, now time.Time) (isCovered bool) {
	q.awaited = slices.DeleteFunc(q.awaited, func(awaited awaitedVersion) bool {
		if clearance.Covers(awaited.AwaitedVersion) {
			isCovered = true
			return true
		}
		return now.Sub(awaited.receivedAt) > awaitedVersionLifetime
	})
	return isCovered
}

// PublishClearance sends change to each controller: at once if it covers a version that the controller awaits, and otherwise
// with the link's next request. A new link gets the result of describeSessions too. Calls must be in the order of the changes.
func (c *Client) PublishClearance(change *queryv1.Clearance, describeSessions func() []*queryv1.SessionRecord) {
	change.ProcessId = c.processID
	now := time.Now()
	var allSessions []*queryv1.SessionRecord
	var isAwaited bool
	isUrgent := c.isClearanceUrgent.Swap(false)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.visitControllerLinks(func(current *uplink) {
		queue := &current.clearances
		queue.unsent = change
		if queue.hasStarted {
			queue.addSessions(change.Sessions)
		} else {
			if allSessions == nil {
				allSessions = describeSessions()
			}
			queue.addSessions(allSessions)
			queue.hasStarted = true
		}
		if queue.removeAwaited(change, now) || isUrgent {
			current.requests.wake()
		}
		isAwaited = isAwaited || len(queue.awaited) > 0
	})
	c.isClearanceAwaited.Store(isAwaited)
}

// RequestClearance fires ClearanceDue if a controller awaits a version. A frontend calls it after any progress.
func (c *Client) RequestClearance() {
	if c.isClearanceAwaited.Load() {
		c.ClearanceDue.Broadcast()
	}
}

// RequestUrgentClearance fires ClearanceDue, and has the next clearance sent to every controller at once.
func (c *Client) RequestUrgentClearance() {
	c.isClearanceUrgent.Store(true)
	c.ClearanceDue.Broadcast()
}

// TakeSupersededSessions returns the sessions that the controllers have found superseded since the previous call.
func (c *Client) TakeSupersededSessions() []*queryv1.SessionRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	records := c.supersededSessions
	c.supersededSessions = nil
	return records
}

// receiveClearanceRequests takes the awaited versions and hosts, and the superseded sessions, of frame.
func (u *uplink) receiveClearanceRequests(frame *feedv1.Frame) {
	if handle := u.client.config.HandleAwaitedHosts; handle != nil {
		for _, awaited := range frame.AwaitedHosts {
			handle(awaited)
		}
	}
	if len(frame.AwaitedVersions)+len(frame.SupersededSessions) == 0 {
		return
	}
	now := time.Now()
	c := u.client
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.supersededSessions = append(c.supersededSessions, frame.SupersededSessions...)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, awaited := range frame.AwaitedVersions {
		u.clearances.awaited = append(u.clearances.awaited, awaitedVersion{awaited, now})
		c.isClearanceAwaited.Store(true)
	}
	c.RequestClearance()
}

// AwaitVersion asks the gateways for their positions and the frontends for their clearances, as soon as those cover awaited.
func (h *Hub) AwaitVersion(awaited *queryv1.AwaitedVersion) {
	shard := int(awaited.Shard)
	h.visitPendingGateways(shard, awaited.Epoch, awaited.Index, func(gateway *memberRecord) {
		gateway.requestAcknowledgement(shard, awaited.Epoch, awaited.Index)
	})
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.awaitedVersions = append(h.awaitedVersions, awaited)
	h.versionAwaited.Broadcast()
}

// sendAwaitedVersions passes those of AwaitVersion to the frontends, in batches, until ctx ends.
func (h *Hub) sendAwaitedVersions(ctx context.Context) {
	isAwaited := func() bool {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		return len(h.awaitedVersions) > 0
	}
	for h.versionAwaited.WaitUntil(ctx, isAwaited) == nil {
		var frontendCount int
		h.mutex.Lock()
		for record := range h.iterateResponsiveFrontends {
			frontendCount++
			record.link.frames.send(func(frame *feedv1.Frame) { frame.AwaitedVersions = append(frame.AwaitedVersions, h.awaitedVersions...) })
		}
		h.awaitedVersions = nil
		h.mutex.Unlock()
		_ = notify.Sleep(ctx, ComputeClearanceInterval(frontendCount)) // The loop ends with ctx.
	}
}

// SendAwaitedHosts asks the other frontends to take over hostIDs from the one with name, if that has been silent for
// minFrontendSilence. It reports whether it has.
func (h *Hub) SendAwaitedHosts(name string, hostIDs []uint64) (isSent bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	var silent *memberRecord
	for identity, record := range h.members {
		if identity.Role == auth.RoleFrontend && identity.Name == name && time.Since(record.LastContact) >= minFrontendSilence {
			silent = record
		}
	}
	if silent == nil {
		return false
	}
	awaited := &queryv1.AwaitedHosts{FrontendAddress: silent.Info.GetAddress(), HostIds: hostIDs}
	for record := range h.iterateResponsiveFrontends {
		if record != silent {
			record.link.frames.send(func(frame *feedv1.Frame) { frame.AwaitedHosts = append(frame.AwaitedHosts, awaited) })
		}
	}
	return true
}

// SendSupersededSessions lets the frontend with name evict sessions. It drops them if that frontend is unresponsive.
func (h *Hub) SendSupersededSessions(name string, records []*queryv1.SessionRecord) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for record := range h.iterateResponsiveFrontends {
		if record.Identity.Name == name {
			record.link.frames.send(func(frame *feedv1.Frame) { frame.SupersededSessions = append(frame.SupersededSessions, records...) })
		}
	}
}

// iterateResponsiveFrontends requires h.mutex.
func (h *Hub) iterateResponsiveFrontends(yield func(*memberRecord) bool) {
	for identity, record := range h.members {
		if identity.Role == auth.RoleFrontend && record.link != nil && record.IsResponsive() && !yield(record) {
			return
		}
	}
}
