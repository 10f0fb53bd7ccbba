/*
 * A shard whose replicas all lose committed entries: internal/controller/raftnode/progress.go.
 *
 * The shard is one log, because rejoin.pml shows that a start finds the most recent one on the disks. A rollback cuts
 * it to any prefix. Witnesses learn an index from the feed, and an entry's term from the leader, at any later time.
 *
 * Asserted: a start loses no entry that a majority of the witnesses knew of, and the leader stops instead of
 * overwriting a lost entry that any witness knows. Neither check refuses or stops a shard that has lost nothing.
 */

#define WITNESSES 3
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))
#define KNOWS_MORE(i) ((maxIndex[i] > length) << (i))

/* Entries count from 1. Each has a serial number, which only the assertions use. */
byte termAt[MAX_LENGTH + 1], serialAt[MAX_LENGTH + 1];
byte length, lastSerial, term = 1, restartCount;
bool isServing = true, isStopped, hasLostEntries, hasLostWitnessedEntries;

byte knownTerm[WITNESSES], knownIndex[WITNESSES], knownSerial[WITNESSES], maxIndex[WITNESSES];
/* The witnesses that have answered since the restart, and whether one of them is ahead of the log. */
byte answered;
bool isRefused;

#ifdef MUTATION_NO_WITNESSES
#define MAY_START true
#elif defined MUTATION_ONE_ANSWER
#define MAY_START (answered != 0 && !isRefused)
#else
#define MAY_START (2 * COUNT(answered) > WITNESSES && !isRefused)
#endif

#ifdef MUTATION_INDEX_ONLY
#define CONTRADICTS(i) (maxIndex[i] > length)
#else
#define CONTRADICTS(i) (maxIndex[i] > length || termAt[knownIndex[i]] != knownTerm[i])
#endif

proctype witness(byte i) {
end:	do
	:: d_step { isServing && maxIndex[i] < length -> maxIndex[i]++ }
	:: d_step { isServing && CONTRADICTS(i) -> assert(hasLostEntries); isServing = false; isStopped = true }
	:: d_step { isServing && !CONTRADICTS(i) ->
		assert(serialAt[knownIndex[i]] == knownSerial[i]);
		knownTerm[i] = termAt[length]; knownIndex[i] = length; knownSerial[i] = serialAt[length]; maxIndex[i] = length }
	:: d_step { !isServing && !isStopped ->
		answered = answered | (1 << i);
		isRefused = isRefused || maxIndex[i] > length || knownTerm[i] > termAt[length];
		assert(hasLostEntries || !isRefused) }
	od
}

init {
	byte i;
	atomic { for (i : 0 .. WITNESSES - 1) { run witness(i) } };
end:	do
	:: d_step { isServing && length < MAX_LENGTH -> length++; lastSerial++; termAt[length] = term; serialAt[length] = lastSerial }
	:: atomic { isServing && restartCount < MAX_RESTARTS ->
		restartCount++; isServing = false; answered = 0;
		do
		:: length > 0 -> termAt[length] = 0; serialAt[length] = 0; length--; hasLostEntries = true
		:: break
		od;
		hasLostWitnessedEntries = 2 * COUNT(KNOWS_MORE(0) | KNOWS_MORE(1) | KNOWS_MORE(2)) > WITNESSES }
	:: d_step { !isServing && !isStopped && MAY_START -> assert(!hasLostWitnessedEntries); isServing = true;
#ifndef MUTATION_REUSE_TERM
		term++
#endif
		}
#ifdef WITNESS_STOP
	:: assert(!isStopped)
#endif
	od
}
