/*
 * The witnesses of shard 0 while they change: internal/controller/raftnode/witnesses.go.
 *
 * A record has a version and a set of witnesses. The leader commits a record, stores it at witnesses, and confirms it
 * once a majority of its set holds it. Only then does it promote a voter, or change the set again. Witnesses lose
 * their records, a deposed leader's update arrives late, and a controller starts with the record of any old disk.
 *
 * Asserted: a start that has the answers of a majority knows the record that was confirmed when it began.
 */

#define WITNESSES 4
#define NONE 0

#define HAS(set, witness) (((set) >> (witness)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3))
#define IS_MAJORITY(set, version) (2 * COUNT((set) & witnessSet[version]) > COUNT(witnessSet[version]))
#define HOLDS(witness) ((stored[witness] == committedVersion) << (witness))

byte witnessSet[MAX_VERSION + 1];
byte committedVersion, confirmedVersion;
byte stored[WITNESSES];
/* An update on its way. It is valid only for the incarnation of the witness that the leader saw before its read barrier. */
byte updateVersion, updateTarget;
byte erasureCount;

/* The starting controller: its latest record, the confirmedVersion at its start, and who has answered with a record. */
byte knownVersion, requiredVersion, answered;

#ifdef MUTATION_CHANGE_UNCONFIRMED
#define MAY_CHANGE_SET (committedVersion < MAX_VERSION)
#else
#define MAY_CHANGE_SET (committedVersion < MAX_VERSION && confirmedVersion == committedVersion)
#endif

#ifdef MUTATION_EMPTY_ANSWER_COUNTS
#define MAY_ANSWER true
#else
#define MAY_ANSWER (stored[i] != NONE)
#endif

inline commitRecord(set) { witnessSet[committedVersion + 1] = set; committedVersion++ }

proctype witness(byte i) {
end:	do
	/* Add or remove this witness. */
	:: d_step { MAY_CHANGE_SET && witnessSet[committedVersion] != 1 << i -> commitRecord(witnessSet[committedVersion] ^ (1 << i)) }
#ifdef MUTATION_REPLACE_AT_ONCE
	:: d_step { MAY_CHANGE_SET && i > 0 && COUNT(witnessSet[committedVersion] & (3 << (i - 1))) == 1 ->
		commitRecord(witnessSet[committedVersion] ^ (3 << (i - 1))) }
#endif
	:: d_step { updateVersion == NONE && stored[i] < committedVersion -> updateVersion = committedVersion; updateTarget = i }
	:: d_step { updateVersion != NONE && updateTarget == i ->
		stored[i] = (updateVersion > stored[i] -> updateVersion : stored[i]); updateVersion = NONE; updateTarget = 0 }
	/* Another leader stores the current record meanwhile. */
	:: d_step { stored[i] < committedVersion -> stored[i] = committedVersion }
	:: d_step { erasureCount < MAX_ERASURES && stored[i] != NONE -> erasureCount++; stored[i] = NONE;
#ifndef MUTATION_NO_INCARNATION
		updateVersion = (updateTarget == i -> NONE : updateVersion)
#endif
		}
	:: d_step { knownVersion != NONE && MAY_ANSWER && !HAS(answered, i) -> answered = answered | (1 << i);
#ifdef MUTATION_OWN_WITNESSES_ONLY
		requiredVersion = (stored[i] >= requiredVersion -> NONE : requiredVersion)
#else
		knownVersion = (stored[i] > knownVersion -> stored[i] : knownVersion)
#endif
		}
	od
}

init {
	byte i;
	atomic {
		witnessSet[1] = 7; committedVersion = 1; confirmedVersion = 1;
		for (i : 0 .. WITNESSES - 1) { stored[i] = (i < 2); run witness(i) }
	};
end:	do
	/* A move changes the record's members, and needs no confirmation of the one before. */
	:: d_step { committedVersion < MAX_VERSION -> commitRecord(witnessSet[committedVersion]) }
	:: d_step { IS_MAJORITY(HOLDS(0) | HOLDS(1) | HOLDS(2) | HOLDS(3), committedVersion) -> confirmedVersion = committedVersion }
	:: atomic { knownVersion == NONE -> select(knownVersion : 1 .. committedVersion); requiredVersion = confirmedVersion }
	:: d_step { knownVersion != NONE && IS_MAJORITY(answered, knownVersion) -> assert(knownVersion >= requiredVersion) }
#ifdef WITNESS_REPLACED
	:: assert(!(witnessSet[confirmedVersion] == 14 && knownVersion == confirmedVersion && IS_MAJORITY(answered, knownVersion)))
#endif
	od
}
