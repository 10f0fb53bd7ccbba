package core

import (
	"slices"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/model"
)

// wait is a running queryv1.WaitRequest.
type wait struct {
	request *queryv1.WaitRequest
	// complete is nil once it has been called.
	complete func(*queryv1.WaitResponse)
	// position is 0 once the timeout has passed.
	position heapPosition
	// pending holds the open sessions that were not confirmed. The wait is registered with the last one only, so that a
	// report costs nothing for the waits that other hosts still delay.
	pending []*Session
}

func (w *wait) getHeapPosition() *heapPosition { return &w.position }

// waitTable completes each wait when its last host reports.
type waitTable struct {
	state     *model.State
	loop      *Loop
	deadlines keyedHeap[*wait]
	// byMissingTenant holds the waits for a version that the replica lacks.
	byMissingTenant map[uint64][]*wait
}

// StartWait calls complete from a later Poll, when the replica has the version and no connected host
// is pending, or at the timeout. It retains request.
func (l *Loop) StartWait(now time.Duration, request *queryv1.WaitRequest, complete func(*queryv1.WaitResponse)) {
	l.advanceTime(now)
	started := &wait{request: request, complete: complete}
	if request.TimeoutMs > 0 {
		l.waits.deadlines.setKey(started, now+time.Duration(request.TimeoutMs)*time.Millisecond)
	}
	l.waits.scheduleCheck(started)
}

func (t *waitTable) scheduleCheck(w *wait) {
	t.loop.scheduler.enqueueJob(max(w.request.TenantId, operatorQueueID), classVersions, func() { t.checkWait(w) })
}

func (t *waitTable) hasVersion(request *queryv1.WaitRequest) bool {
	return getTenantVersion(t.state, request.TenantId) >= request.Version || t.state.IsTenantDeleted(request.TenantId)
}

func (t *waitTable) isConfirmed(session *Session, request *queryv1.WaitRequest) bool {
	if session.lacksPort(request.TenantId, session.acknowledgedSequence) {
		return false
	}
	if entry := session.tenants.Get(request.TenantId); entry != nil {
		// The versions of a Hello do not show whether another frontend has withheld a port.
		hasSlice := session.replaceSequence != 0 && session.acknowledgedSequence >= session.replaceSequence
		return hasSlice && entry.reportedVersion >= request.Version
	}
	return t.hasVersion(request) && session.isSynchronized()
}

// evaluate returns the current answer to request, and the open sessions that are pending.
func (t *waitTable) evaluate(request *queryv1.WaitRequest) (response *queryv1.WaitResponse, pending []*Session) {
	response = &queryv1.WaitResponse{}
	addPending := func(session *Session) {
		response.PendingHostIds = append(response.PendingHostIds, session.hostID)
		if session.phase != phaseClosed {
			pending = append(pending, session)
		}
	}
	for _, hostID := range request.HostIds {
		switch session := t.loop.sessions.byHost[hostID]; {
		case session == nil:
		case t.isConfirmed(session, request):
			response.ConfirmedHostIds = append(response.ConfirmedHostIds, hostID)
		case session.phase != phaseClosed:
			addPending(session)
		}
	}
	if tenant := t.loop.tenants.byID[request.TenantId]; tenant != nil && len(request.HostIds) == 0 {
		for _, entry := range tenant.hosts {
			if t.isConfirmed(entry.session, request) {
				response.ConfirmedHostIds = append(response.ConfirmedHostIds, entry.session.hostID)
			} else {
				addPending(entry.session)
			}
		}
	}
	return response, pending
}

// checkWait completes w, or registers it for the event that it lacks.
func (t *waitTable) checkWait(w *wait) {
	request := w.request
	if w.complete == nil {
		return
	}
	hasTimedOut := w.position == 0
	if !hasTimedOut && !t.hasVersion(request) {
		t.byMissingTenant[request.TenantId] = append(t.byMissingTenant[request.TenantId], w)
		return
	}
	response, pending := t.evaluate(request)
	if hasTimedOut || len(pending) == 0 {
		t.finishWait(w, response)
		return
	}
	for _, session := range pending {
		if entry := session.tenants.Get(request.TenantId); entry != nil && len(request.HostIds) > 0 {
			t.loop.versions.awaitOnHost(entry, request.Version)
		}
	}
	w.pending = pending
	t.advanceWait(w)
}

func (t *waitTable) finishWait(w *wait, response *queryv1.WaitResponse) {
	if len(w.pending) > 0 {
		session := w.pending[len(w.pending)-1]
		session.waits = slices.DeleteFunc(session.waits, func(other *wait) bool { return other == w })
	}
	t.deadlines.remove(w)
	w.complete(response)
	w.complete = nil
	t.handleTenantChange(w.request.TenantId)
}

// advanceWait registers w with a session that is still pending. If there is none, it checks all hosts again.
func (t *waitTable) advanceWait(w *wait) {
	for len(w.pending) > 0 {
		session := w.pending[len(w.pending)-1]
		if session.phase != phaseClosed && !t.isConfirmed(session, w.request) {
			session.waits = append(session.waits, w)
			return
		}
		w.pending = w.pending[:len(w.pending)-1]
	}
	t.scheduleCheck(w)
}

// handleProgress is called after the session has reported or closed.
func (t *waitTable) handleProgress(session *Session) {
	waits := session.waits
	session.waits = nil
	for _, w := range waits {
		t.advanceWait(w)
	}
}

// handleTenantChange takes the waits out of byMissingTenant that have their version now, or are complete.
func (t *waitTable) handleTenantChange(tenantID uint64) {
	waits, found := t.byMissingTenant[tenantID]
	if !found {
		return
	}
	waits = slices.DeleteFunc(waits, func(w *wait) bool {
		if w.complete != nil && t.hasVersion(w.request) {
			t.scheduleCheck(w)
			return true
		}
		return w.complete == nil
	})
	t.byMissingTenant[tenantID] = waits
	if len(waits) == 0 {
		delete(t.byMissingTenant, tenantID)
	}
}

func (t *waitTable) handleSnapshot() {
	for _, tenantID := range sortKeys(t.byMissingTenant) {
		t.handleTenantChange(tenantID)
	}
}

// expireWaits answers the waits whose timeout has passed, before the tenant's other work.
func (t *waitTable) expireWaits() {
	for t.deadlines.getMinKey() <= t.loop.scheduler.now {
		w := t.deadlines.getMin()
		t.deadlines.remove(w)
		t.loop.scheduler.enqueueJob(max(w.request.TenantId, operatorQueueID), classPorts, func() { t.checkWait(w) })
	}
}
