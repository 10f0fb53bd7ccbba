/*
 * Rejoin while the replicas of one shard move: internal/controller/raftnode/hosting.go and rejoin.go.
 *
 * rejoin.pml covers terms, votes and uncommitted entries for fixed members. This model keeps only
 * the committed log, whose first entry is a write and whose others are the steps of three moves:
 *
 *   voters  012  0123  123  1234  234  2345  345
 *
 * Any replica may restart. One placed replica may have lost data at a time, and so may every
 * replica whose removal is recorded. The replicas in the set INTACT never lose any.
 *
 * With SYSTEM_SHARD there is no placement to read, and removed replicas keep their data. A replica
 * reads the witnesses' record instead, which witnesses.pml shows to behave as one register.
 *
 * Asserted: a candidate that can win an election holds every committed entry.
 */

#define NODES 6
#ifndef LAST_INDEX
#define LAST_INDEX 7
#endif

#define SILENT 0
#define CONFIRMED 1
#define REJOINED 2
#define DELETED 3

#define HAS(set, node) (((set) >> (node)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* The version of the configuration after the entry at index. */
#define VERSION(index) ((index) - ((index) > 0))
#define VOTERS(version) (((version) % 2 == 0 -> 7 : 15) << ((version) / 2))
#define IS_QUORUM(set, version) (2 * COUNT((set) & VOTERS(version)) > COUNT(VOTERS(version)))
/* The placement holds the recorded voters and the target of the next move. */
#define IS_REMOVED(node) ((node) < recordedVersion / 2)
#define IS_PLACED(node) (!IS_REMOVED(node) && (node) <= recordedVersion / 2 + 3)

byte lastIndex[NODES];
byte floor[NODES];
byte phase[NODES];
byte commitIndex;
byte recordedVersion;
/* The witnesses' record names VOTERS(witnessedVersion), the voters after the last move that it knows. */
byte witnessedVersion;
/* The members that a silent replica has read from that record, or 0 before the read. */
byte witnessedMembers[NODES];
/* The replicas that have lost data and not reached their floor since. */
byte damaged;
byte restartCount;

hidden byte k, set, version, highestIndex;

inline restart() { restartCount++; phase[i] = SILENT; floor[i] = 0; witnessedMembers[i] = 0 }

inline rejoin(index) { floor[i] = index; phase[i] = REJOINED; witnessedMembers[i] = 0; clearIfCaughtUp(i) }

inline clearIfCaughtUp(n) {
	if
	:: phase[n] == REJOINED && lastIndex[n] >= floor[n] -> floor[n] = 0; damaged = damaged & ~(1 << n)
	:: else
	fi
}

#if defined(SYSTEM_SHARD) || defined(MUTATION_NO_PLACEMENT_READ)
#define MAY_CONFIRM (i <= recordedVersion / 2 + 3)
#define KNOWN_VERSION 0
#else
#define MAY_CONFIRM IS_PLACED(i)
#define KNOWN_VERSION recordedVersion
#endif

#if defined(SYSTEM_SHARD)
#define MAY_DELETE false
#elif defined(MUTATION_DELETE_BEFORE_RECORD)
/* The source of the current move deletes its data, and goes on answering as an empty replica. */
#define MAY_DELETE (i == recordedVersion / 2 && lastIndex[i] > 0)
#else
#define MAY_DELETE (IS_REMOVED(i) && phase[i] != DELETED)
#endif

#define MAY_REPORT(node) (!HAS(witnessedMembers[i], node) || phase[node] != SILENT)
#if defined(SYSTEM_SHARD) && !defined(MUTATION_NO_WITNESSES)
#define USES_WITNESSES true
#define HAVE_WITNESSED_MEMBERS_REPORTED (witnessedMembers[i] != 0 && \
	MAY_REPORT(0) && MAY_REPORT(1) && MAY_REPORT(2) && MAY_REPORT(3) && MAY_REPORT(4) && MAY_REPORT(5))
#else
#define USES_WITNESSES false
#define HAVE_WITNESSED_MEMBERS_REPORTED true
#endif

/* The entry after an even version promotes a learner. */
#ifdef MUTATION_PROMOTE_UNWITNESSED
#define MAY_COMMIT true
#else
#define MAY_COMMIT (!USES_WITNESSES || commitIndex == 0 || VERSION(commitIndex) % 2 == 1 || witnessedVersion > VERSION(commitIndex))
#endif

#define MAY_LOSE_DATA (restartCount < MAX_RESTARTS && !HAS(INTACT, i) && \
	(IS_REMOVED(i) || IS_PLACED(i) && ((damaged & ~(1 << i)) >> (recordedVersion / 2)) == 0))

proctype replica(byte i) {
end:	do
	/* Commit the next entry without this replica. A move starts when the last one is recorded. */
	:: d_step { HAS(VOTERS(VERSION(commitIndex)), i) && commitIndex < LAST_INDEX && VERSION(commitIndex) < recordedVersion + 2 && MAY_COMMIT ->
		set = 0;
		for (k : 0 .. NODES - 1) { set = set | ((phase[k] == REJOINED && k != i) << k) };
		set = set & VOTERS(VERSION(commitIndex));
		if
		:: IS_QUORUM(set, VERSION(commitIndex)) ->
			commitIndex++;
			for (k : 0 .. NODES - 1) { lastIndex[k] = (HAS(set, k) -> commitIndex : lastIndex[k]); clearIfCaughtUp(k) }
		:: else
		fi; skip }
	/* Catch up, as a voter or as a learner. */
	:: d_step { phase[i] == REJOINED && IS_PLACED(i) && lastIndex[i] < commitIndex ->
		lastIndex[i] = commitIndex; clearIfCaughtUp(i) }
	/* Record a completed move. */
	:: d_step { i == 0 && VERSION(commitIndex) == recordedVersion + 2 -> recordedVersion = recordedVersion + 2 }
	/* Store the placement of the next move at the witnesses. */
	:: d_step { USES_WITNESSES && i == 0 && witnessedVersion == recordedVersion && witnessedVersion < VERSION(LAST_INDEX) ->
		witnessedVersion = witnessedVersion + 2 }
	:: d_step { MAY_DELETE ->
		lastIndex[i] = 0; floor[i] = 0;
#ifndef MUTATION_DELETE_BEFORE_RECORD
		phase[i] = DELETED; damaged = damaged & ~(1 << i)
#endif
		}

	/* Restart with the disk intact, empty, as it was before any move, or one configuration earlier. */
	:: d_step { restartCount < MAX_RESTARTS && phase[i] == REJOINED -> restart() }
	:: d_step { MAY_LOSE_DATA && lastIndex[i] > 0 -> lastIndex[i] = 0; damaged = damaged | (1 << i); restart() }
	:: d_step { MAY_LOSE_DATA && i < 3 && commitIndex > 1 -> lastIndex[i] = 1; damaged = damaged | (1 << i); restart() }
	:: d_step { MAY_LOSE_DATA && lastIndex[i] > 2 -> lastIndex[i] = lastIndex[i] - 1; damaged = damaged | (1 << i); restart() }

	/* Read the placement linearizably. Only a confirmed replica reports. */
	:: d_step { phase[i] == SILENT && MAY_CONFIRM -> phase[i] = CONFIRMED }
	/* Read the witnesses' record. Any time may pass before it is used. */
	:: d_step { USES_WITNESSES && phase[i] == CONFIRMED && witnessedMembers[i] == 0 -> witnessedMembers[i] = VOTERS(witnessedVersion) }
	/* Rejoin with a grant, which a quorum of the current voters must commit. */
	:: d_step { phase[i] == CONFIRMED && IS_PLACED(i) ->
		set = 0;
		for (k : 0 .. NODES - 1) { set = set | ((phase[k] == REJOINED) << k) };
		if
		:: IS_QUORUM(set, VERSION(commitIndex)) -> rejoin(commitIndex)
		:: else
		fi; skip }
	/* Rejoin with reports. Only voters and witnessed members are heard, and each later configuration that they name adds its own. */
	:: d_step { phase[i] == CONFIRMED ->
		highestIndex = lastIndex[i];
		version = VERSION(highestIndex);
		for (k : 0 .. NODES - 1) {
			version = (HAS(witnessedMembers[i], k) -> MAX(version, VERSION(lastIndex[k])) : version)
		};
		version = MAX(KNOWN_VERSION, version);
		do
		:: true ->
			set = 0;
			for (k : 0 .. NODES - 1) {
				if
				:: HAS(VOTERS(version), k) && (phase[k] == CONFIRMED || phase[k] == REJOINED) ->
					set = set | (1 << k); highestIndex = MAX(highestIndex, lastIndex[k])
				:: else
				fi
			};
			if
			:: VERSION(highestIndex) > version -> version = VERSION(highestIndex)
			:: else -> break
			fi
		od;
		if
		:: set == VOTERS(version) && HAVE_WITNESSED_MEMBERS_REPORTED -> rejoin(highestIndex)
		:: else
		fi; skip }
	/* Campaign in the configuration of the own log. */
	:: d_step { phase[i] == REJOINED && floor[i] == 0 && lastIndex[i] < commitIndex && HAS(VOTERS(VERSION(lastIndex[i])), i) ->
		set = 0;
		for (k : 0 .. NODES - 1) {
			set = set | ((phase[k] == REJOINED && MAX(lastIndex[k], floor[k]) <= lastIndex[i]) << k)
		};
		version = VERSION(lastIndex[i]);
		if
		:: IS_QUORUM(set, version) -> assert(lastIndex[i] == commitIndex)
		:: else
		fi }
#ifdef WITNESS_MOVES
	:: assert(recordedVersion < VERSION(LAST_INDEX))
#endif
	od
}

init {
	byte i;
	atomic {
		for (i : 0 .. NODES - 1) { phase[i] = (i < 3 -> REJOINED : SILENT); run replica(i) }
	}
}
