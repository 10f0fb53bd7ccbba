/*
 * A wait that skips frontends. The frontends' part is in internal/frontend/core/registrars.go, and the controller's in
 * internal/controller/clearance/skipping.go. in_force.pml has the rest of the rule: gateways, baselines and the order of sessions.
 *
 * Version 1 revokes the flow between hosts 0 and 1, and only rules of version 0 are represented. Frontends 0 and 1 have the
 * sessions, and the registrars of each are the other two frontends. The controller samples each frontend once, at any time,
 * which covers every delay of a clearance. A registration is answered in one step: a delay only confirms it later.
 *
 * Bounds: MAX_MOVES (new sessions and agent restarts), MAX_DROPS (of frontend 0's registrars, which it may then choose again).
 * Variants: SHARED_FRONTEND (both hosts start on frontend 0), SAME_HOST (both ends are on host 0), CHANGED_PORT (version 1 also
 * changes a port of host 0), DELAYED_HELLO, RESTART (of frontend 2), REMOVAL (of frontend 2, which keeps running),
 * RESET (shard 0 voids frontend 0's earlier clearances).
 * With PEER_BARRIER, frontend 0 may also do without its registrars after a gateway's peer barrier. A wait needs that gateway under
 * list 0 only. List 1 records the barrier, the gateway's restart or its removal. With SUSPENSION, it is instead that gateway's
 * suspension by release 5, which voids no clearance, and which each host must acknowledge.
 * SILENT_REGISTRARS has far fewer states: no registration is answered, and only frontend 0 is skipped.
 * Each MUTATION_* removes one condition. Each WITNESS_* asserts that a useful in_force is unreachable.
 */
#ifndef MAX_DROPS
#define MAX_DROPS 0
#endif
#ifdef SAME_HOST
#define PEER 0
#else
#define PEER 1
#endif
#define SESSION(f, h) frontends[f].sessions[h]
#define SAMPLE(f) frontends[3 + (f)]
#define IS_OPEN(f, h) (SESSION(f, h).number == hosts[h].number)
#define MAY_SEND(f, h) (IS_OPEN(f, h) && hosts[h].update == NO_UPDATE && frontends[f].version >= hosts[h].version && \
  frontends[f].listIndex >= hosts[h].listIndex)

#define NO_UPDATE 0
#define INSTALL 1
#define WITHDRAW 2
#define ADVANCE 3

/* Only a session that isFollowed has acknowledged its slice, and supersedes earlier ones. sequence is 0 until it registers. */
typedef Session { unsigned number : 3; unsigned sequence : 3; bit mayHoldRule; bit isFollowed; bit lacksPort; bit listIndex }
/*
 * hasRegistrars is what the clearance says, and needsAnswer whether registrations wait. receivedSequences is the part of a
 * registrar. A sample that hasWithdrawn follows the answer to a peer barrier, and so confirms no list.
 */
typedef Frontend {
  bit version; bit listIndex; bit isSampled; bit hasRegistrars; bit needsAnswer; bit hasWithdrawn; bit process;
  unsigned sequence : 3; unsigned confirmedSequence : 3; unsigned dropSequence : 3; byte receivedSequences[2]; Session sessions[2]
}
typedef Host { unsigned number : 3; unsigned update : 2; bit version; bit hasRule; bit hasPort; bit listIndex }

Frontend frontends[6];
Host hosts[2];
Session hello; /* Of host 0, in flight to frontend 0 unless number is 0. */
byte moveCount, dropCount;
/* List 1 names the new process of frontend 2, omits that frontend, or has the reset. */
bit isCommitted, listIndex, dropListIndex, hasReadList, awaitedListIndex, isInForce, isUnverified, hasStalePeerStart;
/* barrierListIndex is that of frontend 0 when it asked the gateway. */
bit gatewayVersion, hasGatewayAnswered, isGatewayCounted, hasPeerBarrier, barrierListIndex;
hidden byte i, j, isPending, listsPeer[2], latestNumber;

inline clearSession(target) {
  target.number = 0; target.sequence = 0; target.mayHoldRule = 0; target.isFollowed = 0; target.lacksPort = 0; target.listIndex = 0
}

#ifdef MUTATION_OMIT_UNSENT_RULE
#define IS_REGISTERED(f, h) 0
#else
#define IS_REGISTERED(f, h) (SESSION(f, h).sequence != 0)
#endif
#ifdef MUTATION_OMIT_HELD_RULE
#define IS_HELD(f, h) (frontends[f].version && SESSION(f, h).mayHoldRule)
#else
#define IS_HELD(f, h) SESSION(f, h).mayHoldRule
#endif
inline sampleFrontend(f) {
  SAMPLE(f).isSampled = 1; SAMPLE(f).version = frontends[f].version; SAMPLE(f).listIndex = frontends[f].listIndex;
  SAMPLE(f).hasRegistrars = frontends[f].hasRegistrars; SAMPLE(f).hasWithdrawn = frontends[f].hasWithdrawn;
  SAMPLE(f).process = frontends[f].process; SAMPLE(f).sequence = (frontends[f].version -> 0 : frontends[f].sequence);
  for (i : 0 .. 1) {
    SAMPLE(f).receivedSequences[i] = (frontends[f].version -> frontends[f].receivedSequences[i] : 0);
    SESSION(3 + f, i).number = SESSION(f, i).number; SESSION(3 + f, i).isFollowed = SESSION(f, i).isFollowed;
    SESSION(3 + f, i).listIndex = SESSION(f, i).listIndex;
    SESSION(3 + f, i).mayHoldRule = IS_HELD(f, i) || !frontends[f].version && IS_REGISTERED(f, i);
    SESSION(3 + f, i).lacksPort = frontends[f].version && SESSION(f, i).lacksPort
  }; skip
}

#if defined(RESET) || defined(PEER_BARRIER)
#define IS_COUNTED(r) 1
#elif defined(REMOVAL)
#define IS_COUNTED(r) (r < 2 || !awaitedListIndex)
#else
#define IS_COUNTED(r) (r < 2 || SAMPLE(r).process == awaitedListIndex)
#endif
#if defined(MUTATION_LAGGING_REGISTRAR)
#define REPRESENTS(r, f) (IS_COUNTED(r) && SAMPLE(r).isSampled && SAMPLE(r).receivedSequences[f] <= SAMPLE(f).sequence)
#elif defined(MUTATION_IGNORE_SEQUENCE)
#define REPRESENTS(r, f) (IS_COUNTED(r) && SAMPLE(r).version)
#else
#define REPRESENTS(r, f) (IS_COUNTED(r) && SAMPLE(r).version && SAMPLE(r).receivedSequences[f] <= SAMPLE(f).sequence)
#endif
#if defined(MUTATION_CLEARANCE_BEFORE_LIST) || defined(SUSPENSION)
#define MAY_SKIP(f) SAMPLE(f).hasRegistrars
#else
#define MAY_SKIP(f) (SAMPLE(f).hasRegistrars && SAMPLE(f).listIndex >= awaitedListIndex)
#endif
#ifdef MUTATION_ONE_REGISTRAR
#define IS_REPRESENTED(f) (MAY_SKIP(f) && (REPRESENTS(1 - f, f) || REPRESENTS(2, f)))
#else
#define IS_REPRESENTED(f) (MAY_SKIP(f) && REPRESENTS(1 - f, f) && REPRESENTS(2, f))
#endif
#define IS_LATEST(f, h) (SESSION(3 + f, h).number >= latestNumber)

#define HAS_LIST(f, h) (IS_LATEST(f, h) && SESSION(3 + f, h).isFollowed && SESSION(3 + f, h).listIndex)

inline evaluateWait() {
#ifdef PEER_BARRIER
  isPending = !awaitedListIndex && !isGatewayCounted;
#else
  isPending = 0;
#endif
  for (j : 0 .. 1) { isPending = isPending || SAMPLE(j).hasWithdrawn || !SAMPLE(j).version && !IS_REPRESENTED(j) }
  for (i : 0 .. 1) {
    latestNumber = 1; listsPeer[i] = 0;
    for (j : 0 .. 1) {
      latestNumber = (SESSION(3 + j, i).isFollowed && SESSION(3 + j, i).number > latestNumber -> SESSION(3 + j, i).number : latestNumber)
    }
    for (j : 0 .. 1) { listsPeer[i] = listsPeer[i] || IS_LATEST(j, i) && SESSION(3 + j, i).mayHoldRule && !hosts[i].version }
    /* A host that no session follows is untracked. */
    isPending = isPending || i <= PEER && !hosts[i].version &&
      !(IS_LATEST(0, i) && SESSION(3, i).isFollowed) && !(IS_LATEST(1, i) && SESSION(4, i).isFollowed);
#ifdef SUSPENSION
    isPending = isPending || i <= PEER && !hosts[i].version && !isGatewayCounted && !HAS_LIST(0, i) && !HAS_LIST(1, i);
#endif
#ifdef CHANGED_PORT
    for (j : 0 .. 1) {
      isPending = isPending || i == 0 && !hosts[0].version && IS_LATEST(j, 0) && SESSION(3 + j, 0).isFollowed && (SESSION(3 + j, 0).lacksPort
#ifndef MUTATION_IGNORE_PORT_HISTORY
        || !SAMPLE(j).version
#endif
      )
    }
#endif
  }
  isInForce = !isPending && !(listsPeer[0] && listsPeer[PEER]);
#if defined(WITNESS_STALLED_FRONTEND)
  assert(!(isInForce && !frontends[0].version && IS_OPEN(0, 0) && hosts[0].hasRule && !hosts[1].version));
#elif defined(WITNESS_MOVED_HOST)
  assert(!(isInForce && !frontends[0].version && !hosts[0].version));
#endif
  if
  :: isInForce -> /* Clearing the samples merges equivalent states. */
     for (j : 0 .. 2) {
       SAMPLE(j).version = 0; SAMPLE(j).listIndex = 0; SAMPLE(j).hasRegistrars = 0; SAMPLE(j).process = 0; SAMPLE(j).sequence = 0;
       SAMPLE(j).isSampled = 1; clearSession(SESSION(3 + j, 0)); clearSession(SESSION(3 + j, 1));
       for (i : 0 .. 1) { SAMPLE(j).receivedSequences[i] = 0 }
     }
  :: else
  fi; skip
}

#if defined(SUSPENSION) && !defined(MUTATION_BARRIER_OUTLASTS_SUSPENSION)
#define NEEDS_ANSWER(f) (frontends[f].needsAnswer && !(f == 0 && hasPeerBarrier && frontends[0].listIndex == barrierListIndex))
#else
#define NEEDS_ANSWER(f) (frontends[f].needsAnswer && !(f == 0 && hasPeerBarrier))
#endif
#ifdef MUTATION_INSTALL_UNREGISTERED
#define MAY_INSTALL(f, h) 1
#else
#define MAY_INSTALL(f, h) (SESSION(f, h).sequence && (!NEEDS_ANSWER(f) || frontends[f].confirmedSequence >= SESSION(f, h).sequence))
#endif

inline acceptHello(f, h, helloNumber, helloHasRule) {
  SESSION(f, h).number = helloNumber; SESSION(f, h).mayHoldRule = helloHasRule; SESSION(f, h).isFollowed = 0; SESSION(f, h).listIndex = 0;
#ifndef MUTATION_REGISTRATION_OF_ANY_SESSION
  SESSION(f, h).sequence = 0;
#endif
  SESSION(f, h).lacksPort = !hosts[h].hasPort
}

proctype RunSession(byte f; byte h) {
  do
  :: d_step { IS_OPEN(f, h) && !frontends[f].version && !SESSION(f, h).sequence ->
       frontends[f].sequence++; SESSION(f, h).sequence = frontends[f].sequence }
  :: d_step { MAY_SEND(f, h) && !frontends[f].version && !hosts[h].hasRule && MAY_INSTALL(f, h) ->
       hosts[h].update = INSTALL; SESSION(f, h).mayHoldRule = 1 }
  :: d_step { MAY_SEND(f, h) && frontends[f].version && hosts[h].hasRule -> hosts[h].update = WITHDRAW }
  :: d_step { MAY_SEND(f, h) && frontends[f].version && !hosts[h].version -> hosts[h].update = ADVANCE }
  :: d_step { IS_OPEN(f, h) && hosts[h].update != NO_UPDATE ->
       hosts[h].hasRule = hosts[h].update == INSTALL; hosts[h].version = hosts[h].update == ADVANCE || hosts[h].version;
       hosts[h].update = NO_UPDATE; SESSION(f, h).mayHoldRule = hosts[h].hasRule }
#ifdef CHANGED_PORT
  :: d_step { MAY_SEND(f, h) && frontends[f].version && SESSION(f, h).lacksPort -> hosts[h].hasPort = 1; SESSION(f, h).lacksPort = 0 }
#endif
  :: d_step { MAY_SEND(f, h) && !SESSION(f, h).isFollowed -> SESSION(f, h).isFollowed = 1 }
#ifdef SUSPENSION
  :: d_step { MAY_SEND(f, h) && frontends[f].listIndex -> hosts[h].listIndex = 1; SESSION(f, h).listIndex = 1 }
#endif
  :: d_step { moveCount < MAX_MOVES ->
       moveCount++; hosts[h].number++; hosts[h].update = NO_UPDATE; acceptHello(f, h, hosts[h].number, hosts[h].hasRule) }
#ifdef DELAYED_HELLO
  :: d_step { f + h == 0 && moveCount < MAX_MOVES && !hello.number ->
       moveCount++; hosts[0].number++; hosts[0].update = NO_UPDATE; hello.number = hosts[0].number; hello.mayHoldRule = hosts[0].hasRule }
  :: d_step { f + h == 0 && hello.number > SESSION(0, 0).number -> acceptHello(0, 0, hello.number, hello.mayHoldRule); clearSession(hello) }
  :: d_step { f == 0 && moveCount < MAX_MOVES -> moveCount++; hosts[h].number++; hosts[h].update = NO_UPDATE; hosts[h].hasRule = 0 }
#endif
  od
}

#ifdef SILENT_REGISTRARS
#define MAY_SAMPLE(f) (f == 0 || frontends[f].version)
#else
#define MAY_SAMPLE(f) 1
#endif
#if defined(SILENT_REGISTRARS)
#define MAY_ANSWER(r) 0
#elif defined(MUTATION_UNVERIFIED_REGISTRAR)
#define MAY_ANSWER(r) 1
#else
#define MAY_ANSWER(r) (r < 2 || !isUnverified)
#endif
#ifdef MUTATION_NO_BARRIER
#define HAS_BARRIER(r) 1
#else
#define HAS_BARRIER(r) !frontends[r].version
#endif
/* A frontend at version 1 sends no stale rule, so its registrations are left out. */
#define REGISTER(r) \
  :: d_step { f < 2 && !frontends[f].version && frontends[f].confirmedSequence < frontends[f].sequence && MAY_ANSWER(r) && HAS_BARRIER(r) -> \
       frontends[r].receivedSequences[f] = frontends[f].sequence; frontends[f].confirmedSequence = frontends[f].sequence }
#if defined(SUSPENSION)
#define HAS_RESET 0
#elif defined(MUTATION_READ_WITHOUT_RESET)
#define HAS_RESET 1
#elif defined(MUTATION_RESET_BEFORE_DROP)
#define HAS_RESET frontends[0].listIndex
#else
#define HAS_RESET (frontends[0].listIndex > dropListIndex)
#endif
#if defined(MUTATION_DROP_WITHOUT_ANSWER)
#define IS_DROP_CONFIRMED 1
#elif defined(MUTATION_DROP_WITHOUT_READ)
#define IS_DROP_CONFIRMED (frontends[0].confirmedSequence >= frontends[0].dropSequence || HAS_RESET)
#else
/* A linearizable read leaves the frontend at version 0 only before the commit. */
#define IS_DROP_CONFIRMED (frontends[0].confirmedSequence >= frontends[0].dropSequence || HAS_RESET && !isCommitted)
#endif
#ifdef MUTATION_BARRIER_WITH_REGISTRARS
#define MAY_ANSWER_PEER 1
#else
#define MAY_ANSWER_PEER !NEEDS_ANSWER(0)
#endif
/* A server that starts from a frontend without the suspension is as one that starts from the suspended gateway. */
#ifdef SUSPENSION
#define IS_PEER_START_JUDGED frontends[0].listIndex
#else
#define IS_PEER_START_JUDGED 1
#endif
/* The request has the removals that the frontend knows, and a removed or suspended gateway refuses it. */
#if defined(MUTATION_BARRIER_BEFORE_DROP)
#define MAY_ASK_GATEWAY !frontends[0].listIndex
#elif defined(MUTATION_REMOVED_GATEWAY_ANSWERS)
#define MAY_ASK_GATEWAY frontends[0].dropSequence
#else
#define MAY_ASK_GATEWAY (frontends[0].dropSequence && !frontends[0].listIndex)
#endif
#ifdef MUTATION_NO_GATEWAY_POSITIONS
#define HAS_GATEWAY_POSITIONS 1
#else
#define HAS_GATEWAY_POSITIONS !gatewayVersion
#endif

proctype RunFrontend(byte f) {
  do
  :: d_step { isCommitted && !frontends[f].version -> frontends[f].version = 1 }
  :: d_step { f < 2 && frontends[f].listIndex < listIndex -> frontends[f].listIndex = 1 }
  :: d_step { !SAMPLE(f).isSampled && MAY_SAMPLE(f) -> sampleFrontend(f) }
  REGISTER(1 - f % 2)
  REGISTER(2)
  :: d_step { f == 0 && dropCount < MAX_DROPS && frontends[0].hasRegistrars ->
       dropCount++; frontends[0].hasRegistrars = 0; frontends[0].sequence++; frontends[0].dropSequence = frontends[0].sequence;
       dropListIndex = frontends[0].listIndex }
  :: d_step { f == 0 && frontends[0].dropSequence && IS_DROP_CONFIRMED ->
       frontends[0].dropSequence = 0; frontends[0].needsAnswer = 0; hasPeerBarrier = 0; barrierListIndex = 0 }
#ifdef PEER_BARRIER
  :: d_step { f == 0 && !hasPeerBarrier && MAY_ASK_GATEWAY && HAS_GATEWAY_POSITIONS ->
       hasGatewayAnswered = 1; hasPeerBarrier = 1; barrierListIndex = frontends[0].listIndex }
#endif
  :: d_step { f == 0 && !frontends[0].needsAnswer ->
       frontends[0].hasRegistrars = 1; frontends[0].needsAnswer = 1; frontends[0].confirmedSequence = frontends[0].sequence }
  :: d_step { f == 0 && MAX_DROPS > 0 && !frontends[0].version && MAY_ANSWER_PEER && IS_PEER_START_JUDGED ->
       frontends[0].hasWithdrawn = 1; hasStalePeerStart = 1 }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. 2) { frontends[index].hasRegistrars = index < 2; frontends[index].needsAnswer = index < 2; run RunFrontend(index) }
    for (index : 0 .. PEER) {
#ifdef SHARED_FRONTEND
      j = 0;
#else
      j = index;
#endif
      hosts[index].number = 1; SESSION(j, index).number = 1; SESSION(j, index).isFollowed = 1;
#ifdef CHANGED_PORT
      hosts[index].hasPort = index != 0; SESSION(j, index).lacksPort = index == 0;
#else
      hosts[index].hasPort = 1;
#endif
      run RunSession(0, index); run RunSession(1, index)
    }
  }
  do
  :: d_step { !isCommitted -> isCommitted = 1 }
  :: d_step { isCommitted && !hasReadList -> hasReadList = 1; awaitedListIndex = listIndex }
#if defined(RESTART)
  /* servers.pml shows that a start from a peer is as good as this read. */
  :: d_step { !frontends[2].process ->
       frontends[2].process = 1; isUnverified = 1; frontends[2].version = 0; frontends[2].receivedSequences[0] = 0; frontends[2].receivedSequences[1] = 0 }
  :: d_step { frontends[2].process && !listIndex -> listIndex = 1 }
  :: d_step { isUnverified && listIndex -> isUnverified = 0; frontends[2].version = isCommitted }
#elif defined(REMOVAL) || defined(RESET) || defined(PEER_BARRIER)
  :: d_step { !listIndex -> listIndex = 1 }
#endif
#ifdef PEER_BARRIER
  /* The answer withdraws the gateway's confirmation of list 0. Without that, the frontend has merely caught up. */
#ifdef MUTATION_GATEWAY_STAYS_CONFIRMED
  :: d_step { isCommitted && !gatewayVersion -> gatewayVersion = 1; isGatewayCounted = 1 }
#else
  :: d_step { isCommitted && !gatewayVersion -> gatewayVersion = 1; isGatewayCounted = !hasGatewayAnswered }
#endif
#ifdef WITNESS_PEER_BARRIER
  :: assert(!(hasPeerBarrier && !isInForce && hosts[0].hasRule && !frontends[0].confirmedSequence))
#endif
#endif
  :: d_step { hasReadList && !isInForce -> evaluateWait() }
  :: d_step { isInForce -> assert(!(hosts[0].hasRule && hosts[PEER].hasRule) && (hosts[0].hasPort || hosts[0].version) && !hasStalePeerStart) }
  od
}
