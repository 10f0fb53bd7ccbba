/*
 * The server list: internal/controller/catalog/servers.go, internal/replication/listing and link/server_view.go.
 *
 * A wait for version 1 ends once every awaited server has confirmed the list and published that version. From then on:
 *   - No gateway decides at version 0 while a host that has acknowledged the wait's baseline may have it in its pool.
 *   - No such host holds a direct rule of version 0 that the publications omit.
 * in_force.pml builds on these two properties.
 *
 * Any step can be delayed forever, which covers partitions, pauses and the loss of a quorum. A process starts from a
 * replica of any age. A removed server may keep running. One request at a time is delayed. Not modelled: epochs, changes of
 * address, and several requests in one log entry.
 *
 * Bounds: SERVER_COUNT, MAX_INDEX (entries of shard 0), MAX_FAULTS (restarts and removals), MAX_PEER_BARRIERS.
 * Bit sets of servers: RESTARTING, STOPPING, REMOVABLE, JOINING (not listed at first), FRONTENDS (at most one).
 * Variants: INACTIVE (the list starts empty, as at finalization), DELAYED_REQUEST, ROLLBACK (a restart may use an earlier
 * image of the disk), and ROLLBACK_WITH_QUORUM (a process on such an image reaches a quorum).
 * Each MUTATION_* removes one condition. Each WITNESS_* asserts that a useful state is unreachable.
 */
#ifndef SERVER_COUNT
#define SERVER_COUNT 2
#endif
#ifndef MAX_INDEX
#define MAX_INDEX 4
#endif
#ifndef MAX_PEER_BARRIERS
#define MAX_PEER_BARRIERS 1
#endif
#ifndef RESTARTING
#define RESTARTING 0
#endif
#ifndef STOPPING
#define STOPPING 0
#endif
#ifndef REMOVABLE
#define REMOVABLE 0
#endif
#ifndef JOINING
#define JOINING 0
#endif
#ifndef FRONTENDS
#define FRONTENDS 0
#endif
#define HAS_BIT(set, index) (((set) >> (index)) & 1)
#define IS_FRONTEND(s) HAS_BIT(FRONTENDS, s)

/* process is 0 for a server that is not listed. */
typedef Entry { unsigned process : 3; unsigned barrierCount : 2; bit isStopped }
typedef List { unsigned baseline : 3; unsigned removalIndex : 3; unsigned peerStartIndex : 3; unsigned unconfirmedIndex : 3 }
typedef Server {
  unsigned process : 3; unsigned index : 3; bit version; /* The replica's positions in shard 0 and in the tenant's shard. */
  bit isVerified; bit hasBarrier; bit isStopped; bit isRolledBack; bit hasHistory; unsigned barrierCount : 2;
  unsigned predecessor : 3; bit hasSession;
  /* The disk. The sessions of savedProcess are those that a frontend has handed over. */
  unsigned savedRemoval : 3; unsigned savedProcess : 3; bit hasSavedSession;
  /* The controller's latest report. */
  unsigned reportedProcess : 3; unsigned reportedCount : 2; unsigned reportedIndex : 3; bit reportedVersion; bit hasReportedSession
}
typedef Request {
  unsigned server : 2; unsigned process : 3; unsigned barrierCount : 2; unsigned listIndex : 3; unsigned listedProcess : 3;
  unsigned predecessor : 3; bit isStop
}

List lists[MAX_INDEX + 1]; /* Index 0 is the inactive, empty list. */
Entry entries[(MAX_INDEX + 1) * SERVER_COUNT];
Server servers[SERVER_COUNT];
Request delayed; /* In flight, unless process is 0. */
byte head, faultCount, peerBarrierCount;
byte viewIndex; /* The controller's list. It is 0 until the wait has read it. */
byte awaitedBaseline; /* Set when the version is in force. */
byte ruleIndex; /* The frontend's index when it sent the one stale rule, or 0. */
bit headVersion;
hidden byte i, j, hasPeerStart, hasRemoval, hasLostSessions, reliesOnStop, isConfirmed;
hidden Request current;

#define ENTRY(index, s) entries[(index) * SERVER_COUNT + (s)]
#define SELF servers[s]
#define OWN_ENTRY ENTRY(SELF.index, s)
#define IS_ACTIVE(index) (lists[index].baseline != 0)
#define PERMITS(index, s) (!IS_ACTIVE(index) || ENTRY(index, s).process != 0)
#define IS_LISTED (OWN_ENTRY.process == SELF.process)
#ifdef MUTATION_CONFIRM_UNSAVED
#define LIST_INDEX SELF.index
#else
#define LIST_INDEX (SELF.savedRemoval >= lists[SELF.index].removalIndex -> SELF.index : 0)
#endif
#ifdef MUTATION_REJOIN_WHILE_SERVING
#define MAY_REQUEST 1
#else
#define MAY_REQUEST (PERMITS(SELF.index, s) || !SELF.isVerified && !SELF.hasBarrier)
#endif
#define HAS_REQUEST (MAY_REQUEST && \
  (!IS_LISTED && !SELF.isStopped || IS_LISTED && (OWN_ENTRY.barrierCount != SELF.barrierCount || SELF.isStopped && !OWN_ENTRY.isStopped)))

inline fillRequest(request) {
  request.server = s; request.process = SELF.process; request.barrierCount = SELF.barrierCount; request.listIndex = LIST_INDEX;
  request.listedProcess = OWN_ENTRY.process; request.predecessor = SELF.predecessor; request.isStop = SELF.isStopped
}

inline startEntry() {
  head++; hasPeerStart = 0; hasRemoval = 0; hasLostSessions = 0; reliesOnStop = 0;
  lists[head].baseline = lists[head - 1].baseline; lists[head].removalIndex = lists[head - 1].removalIndex;
  lists[head].peerStartIndex = lists[head - 1].peerStartIndex; lists[head].unconfirmedIndex = lists[head - 1].unconfirmedIndex;
  for (i : 0 .. SERVER_COUNT - 1) {
    ENTRY(head, i).process = ENTRY(head - 1, i).process; ENTRY(head, i).barrierCount = ENTRY(head - 1, i).barrierCount;
    ENTRY(head, i).isStopped = ENTRY(head - 1, i).isStopped
  }; skip
}

inline finishEntry() {
#ifndef MUTATION_NO_UNCONFIRMED_INDEX
  if :: reliesOnStop && IS_ACTIVE(head) -> lists[head].unconfirmedIndex = head :: else fi;
#endif
  if
  :: hasPeerStart || hasRemoval ->
     lists[head].peerStartIndex = head; hasRemoval = hasRemoval || lists[head].unconfirmedIndex; lists[head].unconfirmedIndex = 0;
#ifndef MUTATION_KEEP_STOPS
     for (i : 0 .. SERVER_COUNT - 1) { ENTRY(head, i).isStopped = 0 }
#endif
     skip
  :: else
  fi;
  if :: hasRemoval && IS_ACTIVE(head) -> lists[head].removalIndex = head :: else fi;
#ifdef MUTATION_NO_REMOVAL_BASELINE
  hasRemoval = 0;
#endif
#ifdef MUTATION_NO_RESTART_BASELINE
  hasLostSessions = 0;
#endif
  if :: (hasRemoval || hasLostSessions) && IS_ACTIVE(head) -> lists[head].baseline = head :: else fi
}

#define LISTED(request) ENTRY(head, request.server)
#ifdef MUTATION_ACCEPT_OLD_JOIN
#define MAY_JOIN(request) 1
#else
#define MAY_JOIN(request) (request.listIndex >= lists[head].removalIndex)
#endif
#ifdef MUTATION_ACCEPT_OLD_STOP
#define MAY_STOP(request) 1
#else
#define MAY_STOP(request) (request.listIndex >= lists[head].peerStartIndex)
#endif
#define IS_ACCEPTABLE(request) (head < MAX_INDEX && LISTED(request).process == request.listedProcess && \
  (LISTED(request).process == 0 -> !request.isStop && MAY_JOIN(request) : \
  (LISTED(request).process != request.process -> !request.isStop : \
  (LISTED(request).barrierCount != request.barrierCount -> request.barrierCount > LISTED(request).barrierCount : \
  request.isStop && !LISTED(request).isStopped && MAY_STOP(request)))))

inline applyRequest(request) {
  if
  :: IS_ACCEPTABLE(request) ->
     startEntry();
     if
     :: LISTED(request).process == request.process && LISTED(request).barrierCount == request.barrierCount ->
        LISTED(request).isStopped = 1
     :: LISTED(request).process == request.process && LISTED(request).barrierCount != request.barrierCount -> hasPeerStart = 1
     :: else ->
        hasPeerStart = request.barrierCount > 0;
#ifndef MUTATION_IGNORE_CRASH
        hasPeerStart = hasPeerStart || LISTED(request).process != 0 && !LISTED(request).isStopped;
#endif
        if
        :: LISTED(request).process != 0 && IS_FRONTEND(request.server) ->
#ifdef MUTATION_ANY_PREDECESSOR
           reliesOnStop = LISTED(request).isStopped && request.predecessor != 0;
#else
           reliesOnStop = LISTED(request).isStopped && request.predecessor == LISTED(request).process;
#endif
           hasLostSessions = !reliesOnStop
        :: else
        fi;
        LISTED(request).isStopped = 0
     fi;
     LISTED(request).process = request.process; LISTED(request).barrierCount = request.barrierCount;
     finishEntry()
  :: else
  fi
}

#ifdef MUTATION_SKIP_STOPPED_FRONTEND
#define IS_AWAITED(index, s) (ENTRY(index, s).process != 0 && !ENTRY(index, s).isStopped)
#else
#define IS_AWAITED(index, s) (ENTRY(index, s).process != 0 && (IS_FRONTEND(s) || !ENTRY(index, s).isStopped))
#endif

inline checkConfirmations(index) {
  isConfirmed = IS_ACTIVE(index);
  for (i : 0 .. SERVER_COUNT - 1) {
    isConfirmed = isConfirmed && (!IS_AWAITED(index, i) || servers[i].reportedProcess != 0
#ifndef MUTATION_ANY_PROCESS
      && servers[i].reportedProcess == ENTRY(index, i).process
#endif
#ifndef MUTATION_ANY_BARRIER_COUNT
      && servers[i].reportedCount == ENTRY(index, i).barrierCount
#endif
#ifndef MUTATION_ANY_LIST_INDEX
      && servers[i].reportedIndex >= index
#endif
    )
  }; skip
}

/* The new process starts from the oldest replica, and may catch up in later steps. */
inline restart() {
  faultCount++; SELF.process++; SELF.index = 0; SELF.version = 0;
  SELF.isVerified = 0; SELF.hasBarrier = 0; SELF.isStopped = 0; SELF.barrierCount = 0;
  SELF.hasHistory = SELF.savedRemoval > 0; SELF.predecessor = SELF.savedProcess; SELF.hasSession = SELF.hasSavedSession
}

#ifdef MUTATION_REMOVED_PEER_ANSWERS
#define MAY_ANSWER(p) (servers[p].isVerified && IS_ACTIVE(servers[p].index))
#elif defined(MUTATION_UNVERIFIED_PEER_ANSWERS)
#define MAY_ANSWER(p) (!servers[p].isStopped && IS_ACTIVE(servers[p].index) && PERMITS(servers[p].index, p))
#else
#define MAY_ANSWER(p) (servers[p].isVerified && IS_ACTIVE(servers[p].index) && PERMITS(servers[p].index, p))
#endif
#ifdef MUTATION_IGNORE_SAVED_REMOVAL
#define HAS_REMOVALS(p) (lists[servers[p].index].removalIndex >= lists[SELF.index].removalIndex)
#else
#define HAS_REMOVALS(p) (lists[servers[p].index].removalIndex >= lists[SELF.index].removalIndex && \
  lists[servers[p].index].removalIndex >= SELF.savedRemoval)
#endif
#ifdef ROLLBACK_WITH_QUORUM
#define MAY_ASK_PEER (!SELF.isRolledBack)
#else
#define MAY_ASK_PEER 1
#endif
#define NEEDS_BARRIER (!SELF.isVerified && !SELF.hasBarrier && !SELF.isStopped)
#define PEER_BARRIER(p) \
  :: d_step { p < SERVER_COUNT && p != s && NEEDS_BARRIER && MAY_ASK_PEER && peerBarrierCount < MAX_PEER_BARRIERS && \
       (SELF.hasHistory || IS_LISTED) && PERMITS(SELF.index, s) && MAY_ANSWER(p) && PERMITS(servers[p].index, s) && HAS_REMOVALS(p) -> \
       peerBarrierCount++; servers[p].barrierCount++; SELF.hasBarrier = 1; SELF.version = SELF.version | servers[p].version; \
       SELF.index = (servers[p].index > SELF.index -> servers[p].index : SELF.index) }

proctype RunServer(byte s) {
  do
  :: d_step { SELF.version < headVersion && !SELF.isStopped -> SELF.version = 1 }
  :: d_step { SELF.index < head -> SELF.index++ }
  :: d_step { SELF.savedRemoval < lists[SELF.index].removalIndex -> SELF.savedRemoval = lists[SELF.index].removalIndex }
  /* The start of the service. */
#ifdef MUTATION_IGNORE_SAVED_ACTIVATION
  :: d_step { NEEDS_BARRIER && !IS_ACTIVE(SELF.index) -> SELF.isVerified = 1 }
#else
  :: d_step { NEEDS_BARRIER && !IS_ACTIVE(SELF.index) && SELF.savedRemoval == 0 -> SELF.isVerified = 1 }
#endif
#ifdef MUTATION_READ_BEFORE_LISTING
  :: d_step { NEEDS_BARRIER ->
#else
  :: d_step { NEEDS_BARRIER && IS_LISTED ->
#endif
       SELF.hasBarrier = 1; SELF.index = head;
#ifndef MUTATION_NO_READ
       SELF.version = headVersion
#endif
     }
  PEER_BARRIER(0)
  PEER_BARRIER(1)
  PEER_BARRIER(2)
#ifdef MUTATION_SAVED_LIMIT
  /* The rejected design: the server saves its version during an outage, and starts from there. The image has version 0. */
  :: d_step { NEEDS_BARRIER && SELF.isRolledBack -> SELF.isVerified = 1 }
#endif
#ifdef MUTATION_READ_BEFORE_LISTING
  :: d_step { SELF.hasBarrier -> SELF.hasBarrier = 0; SELF.isVerified = 1; fillRequest(current); applyRequest(current) }
#endif
  :: d_step { SELF.hasBarrier && PERMITS(SELF.index, s) -> SELF.hasBarrier = 0; SELF.isVerified = 1 }
  :: d_step { !PERMITS(SELF.index, s) && (SELF.isVerified || SELF.hasBarrier) -> SELF.isVerified = 0; SELF.hasBarrier = 0 }
  /* Requests and reports. */
  :: d_step { HAS_REQUEST -> fillRequest(current); applyRequest(current) }
#ifdef DELAYED_REQUEST
  :: d_step { HAS_REQUEST && delayed.process == 0 -> fillRequest(delayed) }
#endif
  :: d_step { !awaitedBaseline && (SELF.version || lists[SELF.index].unconfirmedIndex) ->
       SELF.reportedProcess = SELF.process; SELF.reportedCount = SELF.barrierCount; SELF.reportedIndex = LIST_INDEX;
       SELF.reportedVersion = SELF.version; SELF.hasReportedSession = SELF.hasSession }
  /* Faults. */
  :: d_step { HAS_BIT(STOPPING, s) && !SELF.isStopped && IS_LISTED ->
       SELF.isStopped = 1; SELF.isVerified = 0; SELF.hasBarrier = 0;
       if :: IS_FRONTEND(s) -> SELF.savedProcess = SELF.process; SELF.hasSavedSession = SELF.hasSession :: else fi }
  :: d_step { HAS_BIT(RESTARTING, s) && faultCount < MAX_FAULTS -> restart(); SELF.isRolledBack = 0 }
#if defined(ROLLBACK) || defined(ROLLBACK_WITH_QUORUM)
  /* The oldest image that a listed server can have. Its handover is that of the first process, if that has stopped. */
  :: d_step { HAS_BIT(RESTARTING, s) && faultCount < MAX_FAULTS ->
       SELF.savedRemoval = 1;
       if :: SELF.savedProcess > 1 -> SELF.savedProcess = 1; SELF.hasSavedSession = 0 :: else fi;
       restart(); SELF.isRolledBack = 1 }
#endif
  :: d_step { HAS_BIT(REMOVABLE, s) && faultCount < MAX_FAULTS && head < MAX_INDEX && ENTRY(head, s).process != 0 ->
       faultCount++; startEntry();
       reliesOnStop = !IS_FRONTEND(s) && ENTRY(head, s).isStopped; hasRemoval = !reliesOnStop;
       ENTRY(head, s).process = 0; ENTRY(head, s).barrierCount = 0; ENTRY(head, s).isStopped = 0; finishEntry() }
  /* The service. */
#ifdef MUTATION_REMOVED_FRONTEND_OFFLOADS
  :: d_step { IS_FRONTEND(s) && SELF.isVerified && !SELF.version && !ruleIndex ->
#else
  :: d_step { IS_FRONTEND(s) && SELF.isVerified && !SELF.version && !ruleIndex && PERMITS(SELF.index, s) ->
#endif
       ruleIndex = SELF.index; SELF.hasSession = 1 }
  :: d_step { awaitedBaseline && IS_FRONTEND(s) && ruleIndex >= awaitedBaseline -> assert(!awaitedBaseline) }
  :: d_step { awaitedBaseline && !IS_FRONTEND(s) && SELF.isVerified && !SELF.version ->
       for (i : awaitedBaseline .. head) { assert(!awaitedBaseline || ENTRY(i, s).process == 0) }; skip }
  od
}

init {
  byte s;
  atomic {
#ifndef INACTIVE
    head = 1; lists[1].baseline = 1; lists[1].removalIndex = 1; lists[1].peerStartIndex = 1;
#endif
    for (s : 0 .. SERVER_COUNT - 1) {
      SELF.process = 1; SELF.index = head && !HAS_BIT(JOINING, s); SELF.isVerified = !HAS_BIT(JOINING, s); SELF.savedRemoval = head && SELF.isVerified;
      ENTRY(head, s).process = head && !HAS_BIT(JOINING, s); run RunServer(s)
    }
    s = 0
  }
  do
  :: d_step { !headVersion -> headVersion = 1 }
#ifdef INACTIVE
  :: d_step { !IS_ACTIVE(head) && head < MAX_INDEX -> startEntry(); lists[head].baseline = head; hasRemoval = 1; finishEntry() }
#endif
  :: d_step { delayed.process != 0 -> applyRequest(delayed);
       delayed.server = 0; delayed.process = 0; delayed.barrierCount = 0; delayed.listIndex = 0; delayed.listedProcess = 0;
       delayed.predecessor = 0; delayed.isStop = 0 }
  :: d_step { lists[head].unconfirmedIndex && head < MAX_INDEX ->
       j = lists[head].unconfirmedIndex; checkConfirmations(j);
#ifdef MUTATION_CONFIRM_AT_ONCE
       isConfirmed = 1;
#endif
       if :: isConfirmed -> startEntry(); lists[head].unconfirmedIndex = 0 :: else fi }
#ifdef MUTATION_STALE_LIST
  :: d_step { !awaitedBaseline && viewIndex < head -> viewIndex = head }
#else
  :: d_step { !awaitedBaseline && viewIndex < head && headVersion -> viewIndex = head }
#endif
  :: d_step { !awaitedBaseline && viewIndex && headVersion ->
       checkConfirmations(viewIndex);
       for (i : 0 .. SERVER_COUNT - 1) {
         isConfirmed = isConfirmed && (!IS_AWAITED(viewIndex, i) || servers[i].reportedVersion && !servers[i].hasReportedSession)
       }
       if
       :: isConfirmed ->
#if defined(WITNESS_PEER_START)
          assert(!(isConfirmed && peerBarrierCount > 0 && lists[viewIndex].baseline == 1 && ENTRY(viewIndex, 0).process > 1));
#elif defined(WITNESS_STOPPED_GATEWAY)
          assert(!(isConfirmed && !servers[0].version && ENTRY(viewIndex, 0).process == 0 && lists[viewIndex].baseline == 1));
#elif defined(WITNESS_HANDOVER)
          assert(!(isConfirmed && ENTRY(viewIndex, 0).process > 1 && lists[viewIndex].baseline == 1));
#endif
          awaitedBaseline = lists[viewIndex].baseline; viewIndex = 0; /* Clearing the reports merges equivalent states. */
          for (i : 0 .. SERVER_COUNT - 1) {
            servers[i].reportedProcess = 0; servers[i].reportedCount = 0; servers[i].reportedIndex = 0;
            servers[i].reportedVersion = 0; servers[i].hasReportedSession = 0
          }; skip
       :: else
       fi }
  od
}
