/*
 * A shard whose replicas all lose committed entries: internal/controller/raftnode/progress.go.
 *
 * The shard is one log, because rejoin.pml shows that a start finds the most recent one on the disks. A rollback cuts
 * it to any prefix. Witnesses learn an index from the feed, and an entry's term from the leader, at any later time.
 *
 * With ACKNOWLEDGEMENTS, a restart may also erase what any witness knows. A controller answers a write after it or a
 * voter has saved the entry (acknowledgement.go, progress_saver.go), and a start reads every voter's file. The model
 * excludes the loss of those files, and an answer after all saves have failed.
 *
 * With HOSTS, a frontend adds the index that two hosts report (link/host_positions.go). One of them may be faulty.
 *
 * Asserted: a start loses no answered entry, nor one that a majority of the witnesses knew of, and the leader stops
 * instead of overwriting a lost entry whose term any witness knows. No check refuses or stops a shard that has lost nothing.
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

/* The merged `acknowledged` files of the voters, and the last entry whose result a client has. */
byte savedTerm, savedIndex, answeredIndex;
bool hasLostAnsweredEntries;
#define REACHES_SAVED_ENTRY (savedIndex <= length && savedTerm <= termAt[length])

proctype acknowledger() {
end:	do
	:: d_step { isServing -> savedTerm = termAt[length]; savedIndex = length }
	:: d_step { isServing && answeredIndex < savedIndex -> answeredIndex = savedIndex }
#ifdef MUTATION_ANSWER_BEFORE_SAVE
	/* A save on a member that does not vote in the shard has the same effect. */
	:: d_step { isServing -> answeredIndex = length }
#endif
	od
}

proctype hosts() {
	byte appliedIndex, faultyIndex;
end:	do
	:: d_step { isServing && appliedIndex < length -> appliedIndex++ }
	:: d_step { faultyIndex == 0 -> faultyIndex = MAX_LENGTH }
#ifdef MUTATION_ONE_HOST
	:: d_step { maxIndex[0] < faultyIndex -> maxIndex[0]++ }
#else
	:: d_step { maxIndex[0] < faultyIndex && maxIndex[0] < appliedIndex -> maxIndex[0]++ }
#endif
	od
}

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
	atomic {
#ifdef ACKNOWLEDGEMENTS
		run acknowledger();
#endif
#ifdef HOSTS
		run hosts();
#endif
		for (i : 0 .. WITNESSES - 1) { run witness(i) } };
end:	do
	:: d_step { isServing && length < MAX_LENGTH -> length++; lastSerial++; termAt[length] = term; serialAt[length] = lastSerial }
	:: atomic { isServing && restartCount < MAX_RESTARTS ->
		restartCount++; isServing = false; answered = 0;
		do
		:: length > 0 -> termAt[length] = 0; serialAt[length] = 0; length--; hasLostEntries = true
		:: break
		od;
#ifdef ACKNOWLEDGEMENTS
		for (i : 0 .. WITNESSES - 1) {
			if
			:: knownTerm[i] = 0; knownIndex[i] = 0; knownSerial[i] = 0; maxIndex[i] = 0
			:: skip
			fi };
#endif
		assert(hasLostEntries || REACHES_SAVED_ENTRY);
		hasLostAnsweredEntries = answeredIndex > length;
		hasLostWitnessedEntries = 2 * COUNT(KNOWS_MORE(0) | KNOWS_MORE(1) | KNOWS_MORE(2)) > WITNESSES }
	:: d_step { !isServing && !isStopped && MAY_START && REACHES_SAVED_ENTRY ->
		assert(!hasLostWitnessedEntries && !hasLostAnsweredEntries); isServing = true;
#ifndef MUTATION_REUSE_TERM
		term++
#endif
		}
#ifdef WITNESS_STOP
	:: assert(!isStopped)
#endif
	od
}
