/*
 * A wait that skips a suspended gateway. The entries of shard 0 are in internal/controller/catalog/suspensions.go, and the
 * servers' part is in internal/replication/listing. servers.pml has the other changes of the list.
 *
 * Version 1 revokes a flow between two ports of one host, or with TWO_HOSTS between two hosts.
 * One gateway is suspended and returns. Server 0 is another gateway, which the
 * wait needs. Server 1 is a frontend that the wait skips, and that need not confirm the suspension. Each of the two may crash
 * and start from the suspended gateway. The controller samples each report once, at any time.
 *
 * Each MUTATION_* removes one condition. Each WITNESS_* asserts that a useful in_force is unreachable.
 */
/* The entries of shard 0, in order. */
#define LISTED 0
#define SUSPENDED 1
#define RETURNING 2
#define READMITTED 3
#ifdef TWO_HOSTS
#define PEER 1
#else
#define PEER 0
#endif
#define IS_IN_POOL(entry) (entry == LISTED || entry == READMITTED)

typedef Host { bit version; unsigned entry : 2; unsigned savedEntry : 2; unsigned acknowledgedEntry : 2 }
/* peerEntry is that of the gateway from which the new process has started. */
typedef Server { bit version; unsigned entry : 2; bit hasSavedSuspension; bit hasRestarted; bit isVerified; unsigned peerEntry : 2 }

Host hosts[2];
Server servers[2];
byte headEntry, awaitedEntry, gatewayEntry;
bit isCommitted, hasReadList, isInForce, gatewayVersion, hasGatewayRead, hasGatewayAnswered, isGatewayCounted, isServerCounted;

#if defined(MUTATION_SKIP_FOR_ANY_HOST)
#define HAS_LEFT_GATEWAY(h) (awaitedEntry == SUSPENDED)
#elif defined(MUTATION_SKIP_WHILE_RETURNING)
#define HAS_LEFT_GATEWAY(h) (awaitedEntry >= SUSPENDED && hosts[h].acknowledgedEntry >= SUSPENDED)
#else
#define HAS_LEFT_GATEWAY(h) (awaitedEntry == SUSPENDED && hosts[h].acknowledgedEntry >= SUSPENDED)
#endif
#define PASSES(h) (hosts[h].version || isGatewayCounted || HAS_LEFT_GATEWAY(h))
#define ARE_HOSTS_STALE (!hosts[0].version && !hosts[PEER].version)

proctype RunHost(byte h) {
  do
  :: d_step { hosts[h].entry < headEntry -> hosts[h].entry++ }
  :: d_step { hosts[h].savedEntry = hosts[h].entry }
  :: d_step { hosts[h].entry = hosts[h].savedEntry } /* The agent restarts. */
#ifdef MUTATION_ACKNOWLEDGE_BEFORE_SAVE
  :: d_step { hosts[h].acknowledgedEntry = hosts[h].entry }
#else
  :: d_step { hosts[h].acknowledgedEntry = hosts[h].savedEntry }
#endif
  :: d_step { isCommitted -> hosts[h].version = 1 }
  :: d_step { isInForce && IS_IN_POOL(hosts[h].entry) -> assert(!ARE_HOSTS_STALE || gatewayVersion) }
  od
}

#ifdef MUTATION_SUSPENDED_GATEWAY_ANSWERS
#define MAY_ANSWER 1
#else
#define MAY_ANSWER IS_IN_POOL(gatewayEntry)
#endif
#ifdef MUTATION_IGNORE_SAVED_SUSPENSION
#define HAS_REMOVALS(s) (servers[s].entry < SUSPENDED || gatewayEntry >= SUSPENDED)
#else
#define HAS_REMOVALS(s) (servers[s].entry < SUSPENDED && !servers[s].hasSavedSuspension || gatewayEntry >= SUSPENDED)
#endif
#ifdef MUTATION_PEER_START_OUTLASTS_SUSPENSION
#define IS_SERVING(s) servers[s].isVerified
#else
#define IS_SERVING(s) (servers[s].isVerified && (servers[s].entry < SUSPENDED || servers[s].peerEntry >= SUSPENDED))
#endif

proctype RunServer(byte s) {
  do
  :: d_step { s == 0 && !servers[0].hasRestarted && isCommitted -> servers[0].version = 1 }
  :: d_step { servers[s].entry < headEntry -> servers[s].entry++ }
  :: d_step { servers[s].entry >= SUSPENDED -> servers[s].hasSavedSuspension = 1 }
  :: d_step { !servers[1 - s].hasRestarted && !servers[s].hasRestarted -> servers[s].hasRestarted = 1; servers[s].version = 0; servers[s].entry = LISTED }
  :: d_step { servers[s].hasRestarted && !servers[s].isVerified && MAY_ANSWER && HAS_REMOVALS(s) ->
       hasGatewayAnswered = 1; servers[s].isVerified = 1; servers[s].version = gatewayVersion; servers[s].peerEntry = gatewayEntry;
       servers[s].entry = (gatewayEntry > servers[s].entry -> gatewayEntry : servers[s].entry) }
  /* Any host may use the gateway. The frontend serves only hosts whose positions it covers. */
  :: d_step { isInForce && IS_SERVING(s) && (s == 0 || servers[1].entry >= hosts[0].entry && servers[1].entry >= hosts[PEER].entry) ->
       assert(!ARE_HOSTS_STALE || servers[s].version) }
  od
}

#ifdef MUTATION_READ_BEFORE_RETURN
#define FIRST_READ_ENTRY SUSPENDED
#else
#define FIRST_READ_ENTRY RETURNING
#endif

init {
  atomic { run RunHost(0); run RunServer(0); run RunServer(1); if :: PEER -> run RunHost(1) :: else fi }
  do
  :: d_step { !isCommitted -> isCommitted = 1 }
  :: d_step { isCommitted -> gatewayVersion = 1 }
  :: d_step { gatewayEntry < headEntry -> gatewayEntry++ }
  :: d_step { headEntry < RETURNING || headEntry == RETURNING && hasGatewayRead -> headEntry++ }
  :: d_step { gatewayEntry >= FIRST_READ_ENTRY -> gatewayVersion = isCommitted; hasGatewayRead = 1 }
#ifdef MUTATION_LIST_BEFORE_COMMIT
  :: d_step { !hasReadList -> hasReadList = 1; awaitedEntry = headEntry }
#else
  :: d_step { !hasReadList && isCommitted -> hasReadList = 1; awaitedEntry = headEntry }
#endif
  /* The answer to a peer barrier withdraws the gateway's confirmation. */
  :: d_step { hasReadList && gatewayVersion && gatewayEntry >= awaitedEntry && !hasGatewayAnswered -> isGatewayCounted = 1 }
  :: d_step { hasReadList && !servers[0].hasRestarted && servers[0].version && servers[0].entry >= awaitedEntry &&
       (awaitedEntry == LISTED || servers[0].hasSavedSuspension) -> isServerCounted = 1 }
  :: d_step { isServerCounted && PASSES(0) && PASSES(PEER) -> isInForce = 1 }
#ifdef WITNESS_STALLED_GATEWAY
  :: assert(!(isInForce && !gatewayVersion && ARE_HOSTS_STALE))
#endif
  od
}
