package core

import (
	"maps"
	"time"
)

// class is the priority of a task among those of its tenant. A lower value runs first.
type class uint8

const (
	// classPorts sends changed ports.
	classPorts class = iota
	// classRules finds the direct rules that a change affects, and resolves them again if they are few.
	classRules
	// classFlows resolves the direct rules whose traffic a change concerns.
	classFlows
	// classOffloads decides on reported flows.
	classOffloads
	// classVersions sends versions that are awaited or belong to a small tenant.
	classVersions
	classQueries
	// classIdleRules resolves direct rules after a change to services that they are not known to carry.
	classIdleRules
	classCount
)

// Work that belongs to no tenant is queued under these IDs, which no tenant has.
const (
	// sessionQueueID holds whole slices, refusals, round trips, and at classVersions the messages that keep a connection
	// current. It has no budget.
	sessionQueueID = iota
	// immediateQueueID holds the versions of all small tenants, so that in an overload they count as one tenant, and
	// ticks carry them instead.
	immediateQueueID
	// operatorQueueID holds the queries about all tenants.
	operatorQueueID
)

// task is one step of work: a job, or else the next update of a session.
type task struct {
	class    class
	queuedAt time.Duration
	job      func()
	session  *Session
	// entry is the tenant for whose sake session is served, or nil.
	entry *hostTenant
}

// workQueue holds the tasks of one tenant.
type workQueue struct {
	id     uint64
	tasks  [classCount][]task
	budget tokenBucket
	// virtualTime is the scheduler's virtual time at which the queue has its next turn.
	virtualTime time.Duration
	// position is in scheduler.throttled if isThrottled, and otherwise in scheduler.runnable.
	position    heapPosition
	isThrottled bool
	// throttledAt is the last time at which the budget delayed a task other than of classIdleRules.
	throttledAt time.Duration
}

func (q *workQueue) getHeapPosition() *heapPosition { return &q.position }

// selectClass returns the class of the next task, or classCount if there is none, and the time at which it may run.
func (q *workQueue) selectClass(overdueBefore, promotedBefore time.Duration) (selected class, readyAt time.Duration) {
	for selected < classCount && len(q.tasks[selected]) == 0 {
		selected++
	}
	// An overdue task withdraws its rules, which is cheap. More urgent resolutions may use up the whole budget.
	for _, starved := range [...]class{classFlows, classIdleRules} {
		if tasks := q.tasks[starved]; selected > classPorts && len(tasks) > 0 && tasks[0].queuedAt < min(overdueBefore, q.throttledAt) {
			return starved, q.budget.getReadyTime(tenantBurst)
		}
	}
	idleTasks := q.tasks[classIdleRules]
	switch {
	case selected > classRules && len(idleTasks) > 0 && idleTasks[0].queuedAt < promotedBefore:
		return classIdleRules, q.budget.getReadyTime(tenantBurst)
	case selected == classIdleRules:
		return selected, q.budget.getReadyTime(tenantIdleBurst)
	}
	return selected, q.budget.getReadyTime(tenantBurst)
}

// scheduler decides what a loop does next. Tenants take turns by start-time fair queueing over the time that their
// steps take, so a tenant with little work waits for one step of the others at most. A tenant that has spent its
// budget waits even if the loop is idle.
type scheduler struct {
	// now is the latest time that the loop's caller passed.
	now time.Duration
	// overdueBefore is the time before which a direct rule must have become stale to be withdrawn unresolved.
	overdueBefore time.Duration
	// Tasks of classIdleRules from before promotedBefore precede new offloads, so that those make no rule overdue.
	promotedBefore time.Duration

	queues map[uint64]*workQueue
	// runnable is keyed by virtual time, and throttled by the time at which the budget allows the next task.
	runnable    keyedHeap[*workQueue]
	throttled   keyedHeap[*workQueue]
	virtualTime time.Duration

	pacer tokenBucket
	// loopCount divides the budgets of the whole frontend.
	loopCount int

	readStopwatch func() time.Duration
	stepStartedAt time.Duration
}

func newScheduler(config Config) *scheduler {
	return &scheduler{
		queues:        map[uint64]*workQueue{},
		loopCount:     config.LoopCount,
		readStopwatch: config.ReadStopwatch,
	}
}

func (s *scheduler) enqueueTask(queueID uint64, added task) {
	queue := s.queues[queueID]
	if queue == nil {
		queue = &workQueue{id: queueID}
		s.queues[queueID] = queue
	}
	added.queuedAt = s.now
	queue.tasks[added.class] = append(queue.tasks[added.class], added)
	if len(queue.tasks[added.class]) == 1 {
		s.updateQueue(queue)
	}
}

func (s *scheduler) enqueueJob(queueID uint64, priority class, job func()) {
	s.enqueueTask(queueID, task{class: priority, job: job})
}

// enqueueEntry serves the session of entry in a turn of its tenant.
func (s *scheduler) enqueueEntry(entry *hostTenant, priority class) {
	if !entry.isQueued[priority] {
		entry.isQueued[priority] = true
		s.enqueueTask(entry.getQueueID(priority), task{class: priority, session: entry.session, entry: entry})
	}
}

func (h *hostTenant) getQueueID(priority class) uint64 {
	if priority == classVersions && h.awaitedVersion <= h.reportedVersion {
		return immediateQueueID
	}
	return h.tenant.id
}

// enqueueSession serves session at no tenant's cost.
func (s *scheduler) enqueueSession(session *Session) {
	if !session.isQueued {
		session.isQueued = true
		s.enqueueTask(sessionQueueID, task{class: classPorts, session: session})
	}
}

// enqueueMaintenance sends session what is due on its connection, after all other work of no tenant.
func (s *scheduler) enqueueMaintenance(session *Session) {
	if !session.isMaintenanceQueued {
		session.isMaintenanceQueued = true
		s.enqueueTask(sessionQueueID, task{class: classVersions, session: session})
	}
}

func (s *scheduler) countTasks(queueID uint64, priority class) int {
	if queue := s.queues[queueID]; queue != nil {
		return len(queue.tasks[priority])
	}
	return 0
}

// findOldestTaskTime returns the earliest queuedAt of a class among the queues within their budgets, or never.
func (s *scheduler) findOldestTaskTime(priority class) time.Duration {
	queuedAt := never
	for _, entry := range s.runnable.entries {
		if tasks := entry.element.tasks[priority]; len(tasks) > 0 {
			queuedAt = min(queuedAt, tasks[0].queuedAt)
		}
	}
	return queuedAt
}

// updateQueue puts queue into the heap that its next task and its budget call for.
func (s *scheduler) updateQueue(queue *workQueue) {
	if queue.isThrottled {
		s.throttled.remove(queue)
	} else {
		s.runnable.remove(queue)
	}
	next, readyAt := queue.selectClass(s.overdueBefore, s.promotedBefore)
	queue.isThrottled = readyAt > s.now
	switch {
	case next == classCount:
	case queue.isThrottled:
		s.throttled.setKey(queue, readyAt)
		if next != classIdleRules {
			queue.throttledAt = s.now
		}
	default:
		s.makeRunnable(queue, next)
	}
}

// makeRunnable gives queue its next turn. Queues that were idle have the same virtual time, so priority orders them.
func (s *scheduler) makeRunnable(queue *workQueue, priority class) {
	queue.virtualTime = max(queue.virtualTime, s.virtualTime)
	s.runnable.setKey(queue, queue.virtualTime+time.Duration(priority))
}

// startStep returns the next task and its queue, which is nil if nothing is due. The caller must call finishStep.
func (s *scheduler) startStep() (*workQueue, task) {
	for s.throttled.getMinKey() <= s.now {
		s.updateQueue(s.throttled.getMin())
	}
	if s.runnable.getMinKey() == never || s.getPacerTime() > s.now {
		return nil, task{}
	}
	queue := s.runnable.getMin()
	s.virtualTime = max(s.virtualTime, queue.virtualTime)
	s.stepStartedAt = s.readStopwatch()
	selected, _ := queue.selectClass(s.overdueBefore, s.promotedBefore)
	next := queue.tasks[selected][0]
	queue.tasks[selected][0] = task{}
	queue.tasks[selected] = queue.tasks[selected][1:]
	return queue, next
}

// isStepOver reports whether the current step must leave its remaining work to a later one.
func (s *scheduler) isStepOver() bool { return s.readStopwatch()-s.stepStartedAt >= MaxStepDuration }

// finishStep charges queue for the step's duration and for sendCost, which is 0 if the step made no message.
// It returns the sum.
func (s *scheduler) finishStep(queue *workQueue, sendCost time.Duration) time.Duration {
	cost := max(s.readStopwatch()-s.stepStartedAt, time.Microsecond) + sendCost
	if sendCost > 0 {
		s.pacer.charge(s.now, pacerPeriod)
	}
	if queue.id != sessionQueueID {
		queue.budget.charge(s.now, min(cost, sendCost+maxChargedStepDuration)*tenantShareDivisor)
		queue.virtualTime += cost
	} else {
		// Heartbeats and session starts each weigh as much as all tenants together. Hosts that miss them reconnect,
		// which adds to the overload.
		queue.virtualTime += max(1, cost/time.Duration(max(1, len(s.runnable.entries)-1)))
	}
	s.updateQueue(queue)
	return cost
}

func (s *scheduler) getPacerTime() time.Duration {
	return s.pacer.getReadyTime(pacerBurst / time.Duration(s.loopCount))
}

// getTaskTime returns the time at which a task can run, or never.
func (s *scheduler) getTaskTime() time.Duration {
	readyAt := s.getPacerTime()
	if s.runnable.getMinKey() == never {
		return max(readyAt, s.throttled.getMinKey())
	}
	return readyAt
}

// deleteIdleQueues frees the queues that have no task and a full budget.
func (s *scheduler) deleteIdleQueues() {
	maps.DeleteFunc(s.queues, func(_ uint64, queue *workQueue) bool {
		return queue.position == 0 && queue.budget.fullAt <= s.now
	})
}
