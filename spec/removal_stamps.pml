/*
 * Provisional starts: internal/replication/listing/provisional.go, and the removal counts of internal/controller/catalog/servers.go.
 *
 * A wait for version 1 skips a host that has acknowledged the baseline. Servers restart from peers, also on rolled-back disks.
 *   - From then on, no server decides that host's packets or resolves its direct rules at version 0.
 *   - Without ROLLBACK, no start is ever refuted, and the removal count makes no peer refuse.
 *
 * A wait reads the servers' states in one step here. servers.pml shows why delayed reports are as good, and models stops and
 * returns. Any step can be delayed forever, and a removed server may keep running. Not modelled: epochs, and the stamp's 16 bits.
 *
 * Bounds: SERVER_COUNT, MAX_INDEX (entries of shard 0), MAX_RESTARTS, MAX_REMOVALS.
 * Each MUTATION_* removes one condition. WITNESS_REMOVED_PEER asserts that a useful state is unreachable.
 */
#define SERVER_COUNT 3
#ifndef MAX_INDEX
#define MAX_INDEX 3
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef MAX_REMOVALS
#define MAX_REMOVALS 1
#endif

typedef List { unsigned baseline : 3; unsigned removalCount : 2; unsigned confirmedCount : 2; byte process[SERVER_COUNT] }
typedef Server {
  unsigned process : 3; unsigned index : 3; bit version; bit isVerified; unsigned savedCount : 2;
  bit isProvisional; unsigned provisionalCount : 2
}

List lists[MAX_INDEX + 1];
Server servers[SERVER_COUNT];
byte head, hostIndex, restartCount;
byte observedCount; /* The removal count that a controller has seen every listed server confirm. */
bit awaitedBaseline; /* Set when the version is in force. */
hidden byte i, isConfirmed;

#define SELF servers[s]
#define PERMITS(index, s) (lists[index].process[s] != 0)
#define IS_LISTED (lists[SELF.index].process[s] == SELF.process)
#define STAMP lists[hostIndex].confirmedCount
#ifdef MUTATION_PEER_FORGETS_LIMIT
#define VERIFIED_COUNT(p) lists[servers[p].index].removalCount
#else
#define VERIFIED_COUNT(p) (servers[p].isProvisional -> servers[p].provisionalCount : lists[servers[p].index].removalCount)
#endif
#if defined(MUTATION_IGNORE_STAMP)
#define HAS_LATER_STAMP 0
#elif defined(MUTATION_STAMP_BEFORE_CONFIRMATION)
#define HAS_LATER_STAMP (SELF.isProvisional && lists[hostIndex].removalCount > SELF.provisionalCount)
#else
#define HAS_LATER_STAMP (SELF.isProvisional && STAMP > SELF.provisionalCount)
#endif

inline startEntry() {
  head++; lists[head].baseline = lists[head - 1].baseline;
  lists[head].removalCount = lists[head - 1].removalCount; lists[head].confirmedCount = lists[head - 1].confirmedCount;
  for (i : 0 .. SERVER_COUNT - 1) { lists[head].process[i] = lists[head - 1].process[i] }; skip
}

inline checkConfirmations(requiredVersion) {
  isConfirmed = 1;
  for (i : 0 .. SERVER_COUNT - 1) {
    isConfirmed = isConfirmed && (!PERMITS(head, i) || lists[head].process[i] == servers[i].process && servers[i].index == head &&
      servers[i].savedCount == lists[head].removalCount && servers[i].version >= requiredVersion)
  }; skip
}

/* The name of the asserted variable tells check.sh that this is a violation. */
inline requireRollback() {
#ifndef ROLLBACK
  assert(awaitedBaseline > 1);
#endif
  skip
}

inline endProvisionalStart() { SELF.isProvisional = 0; SELF.provisionalCount = 0 }

inline reviewProvisionalStart() {
  if
#ifndef MUTATION_IGNORE_LIST
  :: SELF.isProvisional && PERMITS(SELF.index, s) && lists[SELF.index].confirmedCount > SELF.provisionalCount ->
     requireRollback(); SELF.isVerified = 0; endProvisionalStart()
#endif
  :: else ->
#ifndef MUTATION_STAY_PROVISIONAL
     if :: IS_LISTED -> endProvisionalStart() :: else fi;
#endif
     skip
  fi
}

#define PEER_BARRIER(p) \
  :: d_step { p != s && !SELF.isVerified && PERMITS(SELF.index, s) && servers[p].isVerified && PERMITS(servers[p].index, p) && \
       PERMITS(servers[p].index, s) && lists[servers[p].index].removalCount >= SELF.savedCount && \
       lists[servers[p].index].removalCount >= lists[SELF.index].removalCount -> \
       if \
       :: VERIFIED_COUNT(p) < lists[SELF.index].confirmedCount && PERMITS(head, p) -> requireRollback() \
       :: else -> SELF.isVerified = 1; SELF.isProvisional = 1; SELF.provisionalCount = VERIFIED_COUNT(p); \
          SELF.version = SELF.version | servers[p].version; \
          SELF.index = (servers[p].index > SELF.index -> servers[p].index : SELF.index); reviewProvisionalStart() \
       fi }

inline restart() { restartCount++; SELF.process++; SELF.index = 0; SELF.version = 0; SELF.isVerified = 0; endProvisionalStart() }

proctype RunServer(byte s) {
  do
  :: d_step { !SELF.version -> SELF.version = 1 }
  :: d_step { SELF.index < head -> SELF.index++; reviewProvisionalStart() }
  :: d_step { SELF.savedCount < lists[SELF.index].removalCount -> SELF.savedCount = lists[SELF.index].removalCount }
  :: d_step { head < MAX_INDEX && PERMITS(head, s) && lists[head].process[s] != SELF.process -> startEntry(); lists[head].process[s] = SELF.process }
  :: d_step { !SELF.isVerified && IS_LISTED -> SELF.isVerified = 1; SELF.index = head; SELF.version = 1 }
  PEER_BARRIER(0)
  PEER_BARRIER(1)
  PEER_BARRIER(2)
  :: d_step { restartCount < MAX_RESTARTS -> restart() }
#ifdef ROLLBACK
  :: d_step { restartCount < MAX_RESTARTS -> SELF.savedCount = 0; restart() }
#endif
  :: d_step { head < MAX_INDEX && lists[head].removalCount < MAX_REMOVALS && s > 0 && PERMITS(head, s) ->
       startEntry(); lists[head].process[s] = 0; lists[head].removalCount++; lists[head].baseline = head }
  /* As a gateway, the server gets a packet of the host. */
  :: d_step { SELF.isVerified && PERMITS(hostIndex, s) ->
       if
       :: HAS_LATER_STAMP -> requireRollback(); SELF.isVerified = 0; endProvisionalStart()
       :: else -> assert(!awaitedBaseline || SELF.version);
#ifdef WITNESS_REMOVED_PEER
          isConfirmed = SELF.isProvisional && lists[hostIndex].removalCount > SELF.provisionalCount; assert(!isConfirmed)
#endif
       fi }
  /* As a frontend, it serves the host once it has reached the host's index. */
  :: d_step { SELF.isVerified && SELF.index >= hostIndex && PERMITS(SELF.index, s) -> assert(!awaitedBaseline || SELF.version) }
  od
}

init {
  byte s;
  atomic {
    for (s : 0 .. SERVER_COUNT - 1) { SELF.process = 1; SELF.isVerified = 1; lists[0].process[s] = 1; run RunServer(s) }
    s = 0
  }
  do
  :: d_step { hostIndex < head -> hostIndex++ }
  :: d_step { observedCount < lists[head].removalCount ->
       checkConfirmations(0);
#ifdef MUTATION_CONFIRM_AT_ONCE
       isConfirmed = 1;
#endif
       if :: isConfirmed -> observedCount = lists[head].removalCount :: else fi }
  :: d_step { head < MAX_INDEX && lists[head].confirmedCount < observedCount && observedCount == lists[head].removalCount ->
       startEntry(); lists[head].confirmedCount = observedCount;
#ifndef MUTATION_NO_CONFIRMATION_BASELINE
       lists[head].baseline = head
#endif
     }
  :: d_step { !awaitedBaseline && hostIndex >= lists[head].baseline ->
       checkConfirmations(1);
#ifndef MUTATION_SKIP_BEFORE_CONFIRMATION
       isConfirmed = isConfirmed && lists[head].confirmedCount == lists[head].removalCount;
#endif
       awaitedBaseline = isConfirmed }
  od
}
