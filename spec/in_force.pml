/*
 * WaitForVersion's in_force: no packet that is sent after it is delivered under an earlier version. The rule is in
 * internal/controller/waits, and the frontends' publications are in internal/frontend/core.
 *
 * Version 0 permits every flow and version 1 none, so every direct rule is stale for version 1. Servers 0 and 1 are frontends,
 * 2 and 3 are gateways. Any step can be delayed forever, which covers partitions, closed sessions and dead processes. The
 * controller samples the server list and each publication at independent times, which covers delayed publications. Hellos,
 * updates and packets are delayed explicitly. Acknowledgements are not, because a late one only blocks a wait for longer.
 *
 * A restarted server never decides below a version that a wait has counted. servers.pml proves that, and here it is the
 * field minVersion. An agent's session numbers start again with each process, so they fall at every restart, whatever the
 * host's disk and clock say. Not modelled: ports, fences, epochs, and more than one unacknowledged update per session.
 *
 * Bounds: HOST_COUNT, MAX_MOVES (new sessions and agent restarts), MAX_FAULTS (restarts and removals of servers),
 * MAX_OTHER_ENTRIES (unrelated entries of shard 0, which raise marks).
 * Bit sets of servers: RESTARTING, REMOVABLE.
 * Variants: SHARED_FRONTEND (all hosts start on frontend 0), SAME_HOST (both ends of the flow are on host 0),
 * CURRENT_GATEWAYS (the gateways start at version 1).
 * Each MUTATION_* removes one condition. Each WITNESS_* asserts that a useful in_force is unreachable.
 */
#ifndef HOST_COUNT
#define HOST_COUNT 2
#endif
#ifndef MAX_FAULTS
#define MAX_FAULTS 0
#endif
#ifndef MAX_OTHER_ENTRIES
#define MAX_OTHER_ENTRIES 0
#endif
#ifndef RESTARTING
#define RESTARTING 0
#endif
#ifndef REMOVABLE
#define REMOVABLE 0
#endif
#define FRONTEND_COUNT 2
#define SERVER_COUNT 4
#define SESSION(f, h) sessions[(f) * HOST_COUNT + (h)]
#define PUBLISHED(f, h) publishedSessions[(f) * HOST_COUNT + (h)]
#define HAS_BIT(set, index) (((set) >> (index)) & 1)

typedef Server {
  bit version; unsigned systemIndex : 3; /* The replica's positions in the tenant's shard and in shard 0. */
  bit minVersion; unsigned process : 2;
  unsigned listedProcess : 2; unsigned removalIndex : 3; /* Shard 0. */
  bit isAwaited; unsigned awaitedProcess : 2; bit isPublished; unsigned publishedProcess : 2 /* The controller's samples. */
}
/*
 * peers is the bit set of the hosts toward which a host may hold a direct rule. The positions are those it has acknowledged.
 * mark is 0 until the agent's process has applied a linearizable read. A session that isInherited has another process's rules.
 */
typedef Session {
  unsigned agent : 3; unsigned number : 3; unsigned peers : 3; bit version; unsigned systemIndex : 3; unsigned mark : 3; bit isInherited
}

Server servers[SERVER_COUNT];
Session hosts[HOST_COUNT], sessions[FRONTEND_COUNT * HOST_COUNT], publishedSessions[FRONTEND_COUNT * HOST_COUNT];
Session hellos[HOST_COUNT], updates[HOST_COUNT]; /* In flight, unless number is 0. */
bit helloFrontends[HOST_COUNT];
bit hasReadList, isInForce;
byte systemHead, baseline, awaitedBaseline, moveCount, faultCount, otherEntryCount;
mtype = { NONE, DIRECT, UNDECIDED, RETURNED, DECIDED, DECIDED_AFTER_RETURN };
mtype packet = NONE; /* From host 0 to DESTINATION, while version 0 may still deliver it. */
byte packetPool; /* The bit set of the gateways that may receive an undecided packet. */
hidden byte i, j, inheritedPeers, isTracked, areServersClear, isAnyPending, stalePeers[HOST_COUNT];

#ifdef SAME_HOST
#define DESTINATION 0
#define IS_FLOW(h, peer) ((h) == 0 && (peer) == 0)
#else
#define DESTINATION 1
#define IS_FLOW(h, peer) ((h) != (peer) && ((h) == 0 || (peer) == 0))
#endif
#if defined(MUTATION_GATEWAY_FALLS_BACK)
#define MAY_DECIDE(s) (s >= FRONTEND_COUNT || servers[s].version >= servers[s].minVersion)
#elif defined(MUTATION_FRONTEND_FALLS_BACK)
#define MAY_DECIDE(s) (s < FRONTEND_COUNT || servers[s].version >= servers[s].minVersion)
#else
#define MAY_DECIDE(s) (servers[s].version >= servers[s].minVersion)
#endif
#define IS_REMOVED_AT(s, index) (servers[s].removalIndex != 0 && index >= servers[s].removalIndex)
#ifdef MUTATION_REMOVED_GATEWAY_IN_POOL
#define POOL(h) 12
#else
#define POOL(h) ((IS_REMOVED_AT(2, hosts[h].systemIndex) -> 0 : 4) | (IS_REMOVED_AT(3, hosts[h].systemIndex) -> 0 : 8))
#endif
#ifdef MUTATION_REMOVED_FRONTEND_OFFLOADS
#define MAY_OFFLOAD(f) MAY_DECIDE(f)
#else
#define MAY_OFFLOAD(f) (MAY_DECIDE(f) && !IS_REMOVED_AT(f, servers[f].systemIndex))
#endif
#ifdef MUTATION_NO_SYSTEM_POSITION_CHECK
#define COVERS_HOST(f, h) (servers[f].version >= hosts[h].version)
#else
#define COVERS_HOST(f, h) (servers[f].version >= hosts[h].version && servers[f].systemIndex >= hosts[h].systemIndex)
#endif
#define IS_CURRENT(f, h) (SESSION(f, h).number != 0 && SESSION(f, h).agent == hosts[h].agent && SESSION(f, h).number == hosts[h].number)
#define MAY_SEND(f, h) (IS_CURRENT(f, h) && updates[h].number == 0 && COVERS_HOST(f, h))
/* The tenant's shard is left out of the marks, as if it were idle. Otherwise version 1 would end every session of interest. */
#ifdef MUTATION_MARK_WITHOUT_READ
#define NEXT_MARK(f, h) (1 + servers[f].systemIndex)
#else
#define NEXT_MARK(f, h) (hosts[h].mark || servers[f].systemIndex == systemHead -> 1 + servers[f].systemIndex : 0)
#endif

#if defined(MUTATION_LATEST_PUBLICATION)
#define SUPERSEDES(f, g, h) (f == 0 && PUBLISHED(f, h).number != 0)
#elif defined(MUTATION_NUMBERS_OF_ANY_PROCESS)
#define SUPERSEDES(f, g, h) (PUBLISHED(f, h).number > PUBLISHED(g, h).number)
#else
#ifdef MUTATION_EQUAL_MARKS
#define HAS_HIGHER_MARK(f, g, h) (PUBLISHED(f, h).mark > PUBLISHED(g, h).mark || f == 0 && PUBLISHED(f, h).mark == PUBLISHED(g, h).mark)
#else
#define HAS_HIGHER_MARK(f, g, h) (PUBLISHED(f, h).mark > PUBLISHED(g, h).mark)
#endif
#define SUPERSEDES(f, g, h) (PUBLISHED(g, h).mark != 0 && HAS_HIGHER_MARK(f, g, h) || \
  PUBLISHED(g, h).agent != 0 && PUBLISHED(f, h).agent == PUBLISHED(g, h).agent && PUBLISHED(f, h).number > PUBLISHED(g, h).number)
#endif

inline clearSession(target) {
  target.agent = 0; target.number = 0; target.peers = 0; target.version = 0; target.systemIndex = 0; target.mark = 0; target.isInherited = 0
}
inline copySession(target, source) {
  target.agent = source.agent; target.number = source.number; target.peers = source.peers; target.version = source.version;
  target.systemIndex = source.systemIndex; target.mark = source.mark; target.isInherited = source.isInherited
}
inline sendUpdate(f, h, newPeers, newVersion) {
  updates[h].agent = hosts[h].agent; updates[h].number = hosts[h].number; updates[h].peers = newPeers;
  updates[h].version = newVersion | hosts[h].version; updates[h].systemIndex = servers[f].systemIndex; updates[h].mark = NEXT_MARK(f, h);
#if defined(MUTATION_FORGET_WITHDRAWN_RULE)
  SESSION(f, h).peers = updates[h].peers
#elif !defined(MUTATION_OMIT_UNACKNOWLEDGED_RULE)
  SESSION(f, h).peers = SESSION(f, h).peers | updates[h].peers
#endif
}
inline startSession(h) {
  moveCount++; hosts[h].number++; clearSession(updates[h]);
#ifdef MUTATION_FORGET_CLOSED_RULES
  SESSION(0, h).peers = 0; SESSION(1, h).peers = 0
#endif
}
/* A Hello of another process may be that of a dead one, so it cannot replace what the frontend knows. */
inline acceptHello(f, h, hello) {
  if
#ifndef MUTATION_ACCEPT_OLD_HELLO
  :: hello.agent == SESSION(f, h).agent && hello.number < SESSION(f, h).number
#endif
  :: else ->
     j = SESSION(f, h).number != 0 && hello.agent != SESSION(f, h).agent || SESSION(f, h).isInherited;
#ifdef MUTATION_NO_INHERITANCE
     j = 0;
#endif
     inheritedPeers = (j -> SESSION(f, h).peers : 0);
     copySession(SESSION(f, h), hello);
     SESSION(f, h).peers = SESSION(f, h).peers | inheritedPeers; SESSION(f, h).isInherited = j;
     SESSION(f, h).mark = 0; SESSION(f, h).systemIndex = 0
  fi
}

/* The rule. A frontend's exception for a tenant blocks more than a listed rule does, so every session is listed here. */
inline evaluateWait() {
  areServersClear = hasReadList; isAnyPending = 0;
  for (i : 0 .. SERVER_COUNT - 1) {
    if
#ifdef MUTATION_SKIP_SILENT_GATEWAY
    :: i == 3
#endif
#ifdef MUTATION_SKIP_SILENT_FRONTEND
    :: i == 1
#endif
    :: else -> areServersClear = areServersClear &&
         (!servers[i].isAwaited || servers[i].isPublished && servers[i].publishedProcess == servers[i].awaitedProcess)
    fi
  }
  for (i : 0 .. HOST_COUNT - 1) {
    stalePeers[i] = 0; isTracked = 0;
    for (j : 0 .. FRONTEND_COUNT - 1) {
      if
      :: PUBLISHED(j, i).number != 0 && !hosts[i].version && !SUPERSEDES((1 - j), j, i) ->
         stalePeers[i] = stalePeers[i] | PUBLISHED(j, i).peers; isTracked = isTracked || PUBLISHED(j, i).systemIndex >= awaitedBaseline
      :: else
      fi
    }
    isAnyPending = isAnyPending || !hosts[i].version && (!areServersClear || !isTracked)
  }
  for (i : 0 .. HOST_COUNT - 1) {
    for (j : 0 .. HOST_COUNT - 1) {
#ifdef MUTATION_IGNORE_SAME_HOST
      isAnyPending = isAnyPending || i != j && HAS_BIT(stalePeers[i], j) && HAS_BIT(stalePeers[j], i)
#else
      isAnyPending = isAnyPending || HAS_BIT(stalePeers[i], j) && HAS_BIT(stalePeers[j], i)
#endif
    }
  }
  isInForce = !isAnyPending;
#if defined(WITNESS_NO_REPORT)
  assert(!(isInForce && !hosts[0].version && !hosts[1].version));
#elif defined(WITNESS_ONE_STALE_END)
  assert(!(isInForce && hosts[0].peers));
#elif defined(WITNESS_DEAD_GATEWAY)
  assert(!(isInForce && !servers[3].version));
#elif defined(WITNESS_REMOVED_GATEWAY)
  assert(!(isInForce && !hosts[0].version && !servers[3].version));
#elif defined(WITNESS_SUPERSEDED_PROCESS)
  assert(!(isInForce && !hosts[0].version && hosts[0].agent > 1 && PUBLISHED(0, 0).peers));
#endif
  if
  :: isInForce -> /* Clearing the samples merges equivalent states. */
    hasReadList = 0; awaitedBaseline = 0;
    for (i : 0 .. SERVER_COUNT - 1) {
      servers[i].isAwaited = 0; servers[i].isPublished = 0; servers[i].awaitedProcess = 0; servers[i].publishedProcess = 0
    }
    for (i : 0 .. FRONTEND_COUNT * HOST_COUNT - 1) { clearSession(publishedSessions[i]) }
  :: else
  fi
}

proctype RunServer(byte s) {
  do
  :: d_step { s < FRONTEND_COUNT && !servers[s].version -> servers[s].version = 1 }
  :: d_step { s < FRONTEND_COUNT && servers[s].systemIndex < systemHead -> servers[s].systemIndex++ }
  :: d_step { HAS_BIT(RESTARTING, s) && faultCount < MAX_FAULTS -> /* A restart from an arbitrarily stale peer or controller. */
       faultCount++; servers[s].version = 0; servers[s].systemIndex = 0;
       if
       :: s < FRONTEND_COUNT -> servers[s].process++; for (i : 0 .. HOST_COUNT - 1) { clearSession(SESSION(s, i)) }
       :: else
       fi; skip }
  :: d_step { !servers[s].removalIndex && servers[s].listedProcess != servers[s].process ->
       servers[s].listedProcess = servers[s].process; systemHead++;
#ifndef MUTATION_NO_BASELINE
       baseline = systemHead
#endif
     }
  :: d_step { HAS_BIT(REMOVABLE, s) && !servers[s].removalIndex && faultCount < MAX_FAULTS ->
       faultCount++; systemHead++; servers[s].removalIndex = systemHead; /* It may keep running. */
#ifndef MUTATION_NO_REMOVAL_BASELINE
       baseline = systemHead
#endif
     }
  :: d_step { s >= FRONTEND_COUNT && !isInForce && !servers[s].isPublished ->
       servers[s].version = 1; servers[s].minVersion = 1; servers[s].isPublished = 1 }
#ifdef MUTATION_FRONTEND_BEHIND
  :: d_step { s < FRONTEND_COUNT && !isInForce && !servers[s].isPublished ->
#else
  :: d_step { s < FRONTEND_COUNT && !isInForce && !servers[s].isPublished && servers[s].version ->
#endif
       servers[s].minVersion = servers[s].version; servers[s].isPublished = 1; servers[s].publishedProcess = servers[s].process;
       for (i : 0 .. HOST_COUNT - 1) {
         copySession(PUBLISHED(s, i), SESSION(s, i)); PUBLISHED(s, i).version = 0; PUBLISHED(s, i).isInherited = 0;
#ifndef MUTATION_PUBLISH_INHERITED_AS_OWN
         PUBLISHED(s, i).agent = (SESSION(s, i).isInherited -> 0 : SESSION(s, i).agent);
#endif
#ifdef MUTATION_BASELINE_WITHOUT_ANSWER
         PUBLISHED(s, i).systemIndex = servers[s].systemIndex
#endif
       }; skip }
  :: d_step { HAS_BIT(packetPool, s) && MAY_DECIDE(s) && !servers[s].version ->
       packet = (packet == RETURNED -> DECIDED_AFTER_RETURN : DECIDED); packetPool = 0 }
  od
}

#define INSTALL_RULE(peer) \
  :: d_step { peer < HOST_COUNT && IS_FLOW(h, peer) && MAY_SEND(f, h) && MAY_OFFLOAD(f) && !servers[f].version && \
       !HAS_BIT(hosts[h].peers, peer) -> sendUpdate(f, h, (hosts[h].peers | 1 << peer), 0) }

proctype RunSession(byte f; byte h) {
  do
  INSTALL_RULE(0)
  INSTALL_RULE(1)
  INSTALL_RULE(2)
  :: d_step { MAY_SEND(f, h) && (servers[f].systemIndex > SESSION(f, h).systemIndex || NEXT_MARK(f, h) > SESSION(f, h).mark) ->
       sendUpdate(f, h, hosts[h].peers, 0) }
  :: d_step { MAY_SEND(f, h) && hosts[h].peers -> sendUpdate(f, h, 0, 0) }
  :: d_step { MAY_SEND(f, h) && servers[f].version > hosts[h].version -> sendUpdate(f, h, 0, 1) }
  :: d_step { f == 0 && updates[h].number != 0 -> copySession(hosts[h], updates[h]); clearSession(updates[h]);
       for (i : 0 .. FRONTEND_COUNT - 1) { if :: IS_CURRENT(i, h) -> copySession(SESSION(i, h), hosts[h]) :: else fi }; skip }
  :: d_step { moveCount < MAX_MOVES -> startSession(h); acceptHello(f, h, hosts[h]) }
  :: d_step { moveCount < MAX_MOVES && hellos[h].number == 0 ->
       startSession(h); copySession(hellos[h], hosts[h]); hellos[h].mark = 0; helloFrontends[h] = f }
  :: d_step { f == 0 && moveCount < MAX_MOVES -> /* An agent restarts, from a disk as old as the baseline. */
       startSession(h); hosts[h].agent++; hosts[h].number = 0; hosts[h].peers = 0; hosts[h].mark = 0;
       hosts[h].systemIndex = (hosts[h].systemIndex >= baseline -> baseline : hosts[h].systemIndex) }
  :: d_step { hellos[h].number != 0 && helloFrontends[h] == f ->
       acceptHello(f, h, hellos[h]); clearSession(hellos[h]); helloFrontends[h] = 0 }
  od
}

init {
  byte index;
  atomic {
    for (index : 0 .. SERVER_COUNT - 1) { run RunServer(index) }
#ifdef CURRENT_GATEWAYS
    for (index : FRONTEND_COUNT .. SERVER_COUNT - 1) {
      servers[index].version = 1; servers[index].minVersion = 1; servers[index].isPublished = 1
    }
#endif
    for (index : 0 .. HOST_COUNT - 1) {
      hosts[index].agent = 1; hosts[index].number = 2; hosts[index].mark = 1;
#ifdef SHARED_FRONTEND
      copySession(SESSION(0, index), hosts[index]);
#else
      copySession(SESSION(index % FRONTEND_COUNT, index), hosts[index]);
#endif
      run RunSession(0, index); run RunSession(1, index)
    }
  }
  do
  :: d_step { otherEntryCount < MAX_OTHER_ENTRIES -> otherEntryCount++; systemHead++ }
  :: d_step { !hasReadList && !isInForce ->
       hasReadList = 1; awaitedBaseline = baseline;
       for (i : 0 .. SERVER_COUNT - 1) {
         servers[i].isAwaited = !servers[i].removalIndex; servers[i].awaitedProcess = servers[i].listedProcess
       }; skip }
  :: d_step { !isInForce -> evaluateWait(); skip }
  :: d_step { isInForce && packet == NONE && HAS_BIT(hosts[0].peers, DESTINATION) -> packet = DIRECT }
  :: d_step { isInForce && packet == NONE && !hosts[0].version -> packet = UNDECIDED; packetPool = POOL(0) }
  :: d_step { packet == DIRECT -> assert(!HAS_BIT(hosts[DESTINATION].peers, 0));
       packet = (hosts[DESTINATION].version -> NONE : RETURNED); packetPool = (packet == RETURNED -> POOL(DESTINATION) : 0) }
  :: d_step { packet == DECIDED || packet == DECIDED_AFTER_RETURN ->
       assert(packet == DECIDED && hosts[DESTINATION].version); packet = NONE }
  od
}
