/*
 * The wait rule of waits-past-stalled-servers.md. Version 1 revokes the flow between hosts 0 and 1. Only rules of version 0
 * are represented. The two registrars of a frontend are the other two; frontend 2 has no sessions. The controller samples
 * each server once, at any time, which covers every delay of a publication.
 *
 * Bounds: MAX_MOVES (new sessions), MAX_RESTARTS (of frontend 2, which loses its registrations).
 * Variants: SHARED_FRONTEND (both hosts start on frontend 0), SAME_HOST (both ends are on host 0), CHANGED_PORT (version 1
 * also changes a port of host 0), GATEWAY (one gateway lags and may be suspended; there is no direct rule).
 * Each MUTATION_* removes one condition. Each WITNESS_* asserts that a useful in_force is unreachable.
 *
 * usage: spin -o2 -DMAX_MOVES=1 -a FILE && cc -O2 -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -E -m100000 -w26
 */
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 0
#endif
#ifdef SAME_HOST
#define PEER 0
#else
#define PEER 1
#endif
#define SESSION(f, h) frontends[f].sessions[h]
#define REGISTRATION(r, f, h) frontends[r].registeredNumbers[(f) * 2 + (h)]
#define IS_OPEN(f, h) (SESSION(f, h).number == hosts[h].number)
#define MAY_SEND(f, h) (IS_OPEN(f, h) && hosts[h].update == NO_UPDATE && frontends[f].version >= hosts[h].version)

#define NO_UPDATE 0
#define INSTALL 1
#define WITHDRAW 2
#define ADVANCE 3
/* The entries of shard 0 for the lagging gateway, in order. */
#define LISTED 0
#define SUSPENDED 1
#define RETURNING 2
#define READMITTED 3

/*
 * barrier is the higher of the frontend's version at the Hello and the registrar's at the registration. Only a session that
 * isAdopted supersedes earlier ones.
 */
typedef Session { unsigned number : 3; bit mayHoldRule; bit isRegistered; bit barrier; bit isAdopted; bit lacksPort }
typedef Frontend { bit version; bit isSampled; byte incompleteSet; Session sessions[2]; byte registeredNumbers[4] }
typedef Host {
  unsigned number : 3; unsigned update : 2; bit version; bit hasRule; bit hasPort; unsigned entry : 2; unsigned savedEntry : 2
}

/* frontends[3 + f] is the controller's sample of frontend f. */
Frontend frontends[6];
Host hosts[2];
byte moveCount, restartCount, gatewayEntry, awaitedEntry, acknowledgedEntries[2];
bit isCommitted, hasReadList, isInForce, gatewayVersion, hasGatewayRead;
hidden byte i, j, k, isPending, listsPeer[2], latestNumber, isPortConfirmed;

inline clearSession(target) {
  target.number = 0; target.mayHoldRule = 0; target.isRegistered = 0; target.barrier = 0; target.isAdopted = 0; target.lacksPort = 0
}

/* A frontend that lags publishes no rule, because its open sessions are not listed. */
inline sampleFrontend(f) {
  frontends[3 + f].isSampled = 1; frontends[3 + f].version = frontends[f].version;
  for (i : 0 .. 1) {
    SESSION(3 + f, i).number = SESSION(f, i).number; SESSION(3 + f, i).isAdopted = SESSION(f, i).isAdopted;
    SESSION(3 + f, i).mayHoldRule = frontends[f].version && SESSION(f, i).mayHoldRule;
    SESSION(3 + f, i).lacksPort = frontends[f].version && SESSION(f, i).lacksPort
  }
  if
  :: frontends[f].version ->
     frontends[3 + f].incompleteSet = frontends[f].incompleteSet;
     for (i : 0 .. 3) { frontends[3 + f].registeredNumbers[i] = frontends[f].registeredNumbers[i] }
  :: else
  fi;
  for (i : 0 .. 3) { frontends[f].registeredNumbers[i] = 0 }; skip
}

#ifdef MUTATION_INCOMPLETE_REGISTRAR
#define REPRESENTS(r, f) frontends[3 + (r)].version
#else
#define REPRESENTS(r, f) (frontends[3 + (r)].version && !((frontends[3 + (r)].incompleteSet >> (f)) & 1))
#endif
#ifdef MUTATION_ONE_REGISTRAR
#define IS_REPRESENTED(f) (REPRESENTS(1 - f, f) || REPRESENTS(2, f))
#else
#define IS_REPRESENTED(f) (REPRESENTS(1 - f, f) && REPRESENTS(2, f))
#endif

inline evaluateFrontends() {
  isPending = 0; isPortConfirmed = hosts[0].version;
  for (j : 0 .. 1) {
    isPending = isPending || !frontends[3 + j].version && !IS_REPRESENTED(j);
    isPortConfirmed = isPortConfirmed || frontends[3 + j].version && SESSION(3 + j, 0).number && !SESSION(3 + j, 0).lacksPort
  }
  for (i : 0 .. 1) {
    latestNumber = 1; listsPeer[i] = 0;
    for (j : 0 .. 1) {
      latestNumber = (SESSION(3 + j, i).isAdopted && SESSION(3 + j, i).number > latestNumber -> SESSION(3 + j, i).number : latestNumber)
    }
    for (j : 0 .. 1) {
      listsPeer[i] = listsPeer[i] || SESSION(3 + j, i).mayHoldRule && SESSION(3 + j, i).number >= latestNumber;
#ifndef MUTATION_IGNORE_REGISTRATIONS
      for (k : 0 .. 2) { listsPeer[i] = listsPeer[i] || !frontends[3 + j].version && REGISTRATION(3 + k, j, i) >= latestNumber }
#endif
    }
    listsPeer[i] = listsPeer[i] && !hosts[i].version
  }
#ifdef MUTATION_PORTS_BY_EXCEPTIONS
  isPortConfirmed = !SESSION(3, 0).lacksPort && !SESSION(4, 0).lacksPort;
#endif
#ifdef CHANGED_PORT
  isPending = isPending || !isPortConfirmed;
#endif
  isInForce = !isPending && !(listsPeer[0] && listsPeer[PEER]);
#ifdef WITNESS_STALLED_FRONTEND
  assert(!(isInForce && !frontends[0].version && IS_OPEN(0, 0) && hosts[0].hasRule && !hosts[1].version));
#endif
  if
  :: isInForce -> /* Clearing the samples merges equivalent states. */
     for (j : 3 .. 5) {
       frontends[j].version = 0; frontends[j].isSampled = 1; frontends[j].incompleteSet = 0;
       clearSession(SESSION(j, 0)); clearSession(SESSION(j, 1));
       for (i : 0 .. 3) { frontends[j].registeredNumbers[i] = 0; frontends[j - 3].registeredNumbers[i] = 0 }
     }
  :: else
  fi; skip
}

#if defined(MUTATION_INSTALL_UNREGISTERED)
#define MAY_INSTALL(f, h) 1
#elif defined(MUTATION_NO_BARRIER)
#define MAY_INSTALL(f, h) SESSION(f, h).isRegistered
#else
#define MAY_INSTALL(f, h) (SESSION(f, h).isRegistered && !SESSION(f, h).barrier)
#endif
/* The rules of the Hello are gone, or are registered and exact at the barrier. */
#if defined(MUTATION_ADOPT_AT_ONCE)
#define MAY_ADOPT(f, h) 1
#elif defined(MUTATION_ADOPT_UNREGISTERED)
#define MAY_ADOPT(f, h) (!SESSION(f, h).mayHoldRule || !SESSION(f, h).barrier)
#elif defined(MUTATION_ADOPT_WITHOUT_BARRIER)
#define MAY_ADOPT(f, h) (!SESSION(f, h).mayHoldRule || SESSION(f, h).isRegistered)
#else
#define MAY_ADOPT(f, h) (!SESSION(f, h).mayHoldRule || SESSION(f, h).isRegistered && !SESSION(f, h).barrier)
#endif
#ifdef MUTATION_BARRIER_OF_REGISTRAR_ONLY
#define HELLO_BARRIER(f) 0
#else
#define HELLO_BARRIER(f) frontends[f].version
#endif
#ifdef MUTATION_RELEASE_BEFORE_ACKNOWLEDGEMENT
#define IS_RULE_GONE(f, h) (!SESSION(f, h).mayHoldRule || IS_OPEN(f, h) && hosts[h].update == WITHDRAW)
#else
#define IS_RULE_GONE(f, h) (!SESSION(f, h).mayHoldRule)
#endif
#ifdef MUTATION_REGISTRATION_OF_ANY_SESSION
#define END_REGISTRATION(f, h) skip
#else
#define END_REGISTRATION(f, h) SESSION(f, h).isRegistered = 0; SESSION(f, h).barrier = HELLO_BARRIER(f)
#endif
/* Nothing reads the registrations of a sampled registrar again, so they are not stored. */
#define REGISTRAR_STEPS(r) \
  :: d_step { SESSION(f, h).number && !SESSION(f, h).isRegistered && (!frontends[f].version || SESSION(f, h).mayHoldRule) -> \
       REGISTRATION(r, f, h) = (frontends[3 + (r)].isSampled -> 0 : SESSION(f, h).number); \
       SESSION(f, h).isRegistered = 1; SESSION(f, h).barrier = SESSION(f, h).barrier | frontends[r].version } \
  :: d_step { (REGISTRATION(r, f, h) || frontends[3 + (r)].isSampled) && IS_RULE_GONE(f, h) -> \
       REGISTRATION(r, f, h) = 0; SESSION(f, h).isRegistered = 0; SESSION(f, h).barrier = 0 }

proctype RunSession(byte f; byte h) {
  do
  REGISTRAR_STEPS(1 - f)
  REGISTRAR_STEPS(2)
  :: d_step { MAY_SEND(f, h) && !frontends[f].version && !hosts[h].hasRule && MAY_INSTALL(f, h) ->
       hosts[h].update = INSTALL; SESSION(f, h).mayHoldRule = 1 }
  :: d_step { MAY_SEND(f, h) && hosts[h].hasRule -> hosts[h].update = WITHDRAW }
  :: d_step { MAY_SEND(f, h) && frontends[f].version && !hosts[h].version -> hosts[h].update = ADVANCE }
  :: d_step { IS_OPEN(f, h) && hosts[h].update != NO_UPDATE ->
       hosts[h].hasRule = hosts[h].update == INSTALL; hosts[h].version = hosts[h].update == ADVANCE || hosts[h].version;
       hosts[h].update = NO_UPDATE; SESSION(f, h).mayHoldRule = hosts[h].hasRule }
#ifdef CHANGED_PORT
  :: d_step { MAY_SEND(f, h) && frontends[f].version && SESSION(f, h).lacksPort -> hosts[h].hasPort = 1; SESSION(f, h).lacksPort = 0 }
#endif
  :: d_step { SESSION(f, h).number && !SESSION(f, h).isAdopted && MAY_ADOPT(f, h) -> SESSION(f, h).isAdopted = 1 }
  :: d_step { SESSION(f, h).number && SESSION(1 - f, h).isAdopted && SESSION(1 - f, h).number > SESSION(f, h).number ->
       clearSession(SESSION(f, h)) } /* Any controller has named the session as superseded. */
  :: d_step { moveCount < MAX_MOVES ->
       moveCount++; hosts[h].number++; hosts[h].update = NO_UPDATE; END_REGISTRATION(f, h);
       SESSION(f, h).number = hosts[h].number; SESSION(f, h).mayHoldRule = hosts[h].hasRule; SESSION(f, h).isAdopted = 0;
       SESSION(f, h).lacksPort = !hosts[h].hasPort }
  od
}

proctype RunFrontend(byte f) {
  do
  :: d_step { !frontends[f].version -> frontends[f].version = 1 }
  :: d_step { !frontends[3 + f].isSampled && (f < 2 || frontends[f].version) -> sampleFrontend(f) }
  :: d_step { f == 2 && !frontends[5].isSampled && restartCount < MAX_RESTARTS -> /* spec/servers.pml shows that its version does not fall. */
       restartCount++; frontends[2].incompleteSet = 3; for (i : 0 .. 3) { frontends[2].registeredNumbers[i] = 0 }; skip }
  :: d_step { !frontends[5].isSampled && ((frontends[2].incompleteSet >> f) & 1) -> /* A new link starts with every registration and every rule. */
       frontends[2].incompleteSet = frontends[2].incompleteSet & ~(1 << f);
       for (i : 0 .. 1) { REGISTRATION(2, f, i) = (SESSION(f, i).isRegistered || SESSION(f, i).mayHoldRule -> SESSION(f, i).number : 0) }; skip }
  od
}

#define USES_GATEWAY(h) (hosts[h].entry == LISTED || hosts[h].entry == READMITTED)
#if defined(MUTATION_SKIP_SUSPENDED_GATEWAY)
#define HAS_LEFT_GATEWAY(h) (awaitedEntry == SUSPENDED)
#elif defined(MUTATION_SUSPENSION_AFTER_RETURN)
#define HAS_LEFT_GATEWAY(h) (awaitedEntry >= SUSPENDED && acknowledgedEntries[h] >= SUSPENDED)
#else
#define HAS_LEFT_GATEWAY(h) (awaitedEntry == SUSPENDED && acknowledgedEntries[h] >= SUSPENDED)
#endif
#define PASSES(h) (hosts[h].version || gatewayVersion || HAS_LEFT_GATEWAY(h))
#ifdef MUTATION_READ_BEFORE_RETURN
#define FIRST_READ_ENTRY SUSPENDED
#else
#define FIRST_READ_ENTRY RETURNING
#endif

proctype RunPool(byte h) {
  do
  :: d_step { hosts[h].entry < gatewayEntry -> hosts[h].entry++ }
  :: d_step { hosts[h].savedEntry = hosts[h].entry }
  :: d_step { hosts[h].entry = hosts[h].savedEntry } /* The agent restarts. */
#ifdef MUTATION_ACKNOWLEDGE_BEFORE_SAVE
  :: d_step { acknowledgedEntries[h] = hosts[h].entry }
#else
  :: d_step { acknowledgedEntries[h] = hosts[h].savedEntry }
#endif
  :: d_step { isCommitted -> hosts[h].version = 1 }
  :: d_step { isInForce && USES_GATEWAY(h) -> assert(hosts[h].version || gatewayVersion || hosts[PEER - h].version) }
  od
}

/* The version at which a server starts without a quorum, from frontend f and its registrar r. */
#ifdef MUTATION_START_FROM_ONE_PEER
#define START_VERSION(f, r) frontends[f].version
#else
#define START_VERSION(f, r) (frontends[f].version || frontends[r].version)
#endif

init {
  byte index;
#ifdef GATEWAY
  atomic { for (index : 0 .. PEER) { run RunPool(index) } }
  do
  :: isCommitted = 1
  :: d_step { isCommitted -> gatewayVersion = 1 }
  :: d_step { gatewayEntry < RETURNING || gatewayEntry == RETURNING && hasGatewayRead -> gatewayEntry++ }
  :: d_step { gatewayEntry >= FIRST_READ_ENTRY -> gatewayVersion = isCommitted; hasGatewayRead = 1 }
#ifdef MUTATION_LIST_BEFORE_COMMIT
  :: d_step { !hasReadList -> hasReadList = 1; awaitedEntry = gatewayEntry }
#else
  :: d_step { !hasReadList && isCommitted -> hasReadList = 1; awaitedEntry = gatewayEntry }
#endif
  :: d_step { isCommitted && hasReadList && PASSES(0) && PASSES(PEER) -> isInForce = 1 }
#ifdef WITNESS_STALLED_GATEWAY
  :: assert(!(isInForce && !gatewayVersion && !hosts[0].version && !hosts[1].version))
#endif
  od
#else
  atomic {
    for (index : 0 .. 2) { run RunFrontend(index) }
    for (index : 0 .. PEER) {
#ifdef SHARED_FRONTEND
      j = 0;
#else
      j = index;
#endif
      hosts[index].number = 1; SESSION(j, index).number = 1; SESSION(j, index).isAdopted = 1;
#ifdef CHANGED_PORT
      hosts[index].hasPort = index != 0; SESSION(j, index).lacksPort = index == 0;
#else
      hosts[index].hasPort = 1;
#endif
      run RunSession(0, index); run RunSession(1, index)
    }
  }
  do
  :: d_step { !isInForce -> evaluateFrontends() }
  :: d_step { isInForce -> assert(!(hosts[0].hasRule && hosts[PEER].hasRule) && (hosts[0].hasPort || hosts[0].version)) }
  :: d_step { isInForce -> assert(START_VERSION(0, 1) && START_VERSION(0, 2) && START_VERSION(1, 0) && START_VERSION(1, 2)) }
  od
#endif
}
