/*
 * Raft with the rejoin protocol of internal/controller/raftnode/rejoin.go, for one shard with
 * fixed members. check.sh sets the bounds and the mutations.
 *
 * Any node may restart. A minority may restart with an empty or older disk.
 * With ASYNC_WRITES a leader replicates entries before its own disk has them.
 *
 * A request and its answer are one step, and using the answer is a later step.
 * A vote, acknowledgement, report or grant can therefore be used after its sender
 * has forgotten it. Any step may be omitted, which covers loss and partitions.
 *
 * Asserted: a term has at most one leader, and all nodes commit prefixes of one log.
 */

#define QUORUM (NODES / 2 + 1)
#define NONE 7

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

#define COMPLETE 0
#define SILENT 1
#define FENCED 2

/* A log has two bits for each entry, which hold its term. The first entry is lowest. */
#define LENGTH(log) ((log > 0) + (log > 3) + (log > 15) + (log > 63))
#define PREFIX(entries, length) (entries & ((1 << (2 * (length))) - 1))
#define TERM_AT(log, index) ((index) == 0 -> 0 : (log >> (2 * (index) - 2)) & 3)
/* Orders logs as a Raft vote does: by last term, then by length. */
#define RANK(log) (TERM_AT(log, LENGTH(log)) * 8 + LENGTH(log))

#define HAS(set, node) ((set >> (node)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Disk { byte term; byte vote = NONE; byte log }

typedef Node {
	Disk disk;
	byte role;
	byte votes;               /* candidate: the set of voters */
	byte match[NODES];        /* leader: the acknowledged length of each log */
	byte commit;              /* leader: the committed length */
	byte unsyncedCount;       /* leader: the last entries, which a restart loses */
	byte marker[NODES];       /* leader: the index of each silent node's marker */
	byte phase;
	byte floor;               /* fenced: the rank that the log must reach */
	byte reporters;           /* the set of nodes that have reported in this round */
	byte restartedPeers;      /* the set of nodes that have restarted in this round and not connected yet */
	byte reportedTerm;
	byte reportedRank;
	byte grantTerm;           /* a grant in flight */
	byte grantRank
}

Node node[NODES];
Disk oldDisk[NODES];

/* History, for the assertions and the bounds. */
byte committedLog;
byte termsWithLeader;
byte restartCount;
byte damagedNodes;
bool wereAllSilent;

hidden byte k, ackCount, commitIndex;

#define self node[i]
#define peer node[j]

inline becomeFollower(n) {
	node[n].role = FOLLOWER; node[n].votes = 0; node[n].commit = 0; node[n].unsyncedCount = 0;
	for (k : 0 .. NODES - 1) { node[n].match[k] = 0; node[n].marker[k] = 0 }
}

inline observeTerm(n, newTerm) {
	if
	:: newTerm > node[n].disk.term -> node[n].disk.term = newTerm; node[n].disk.vote = NONE; becomeFollower(n)
	:: else
	fi
}

inline clearReports(n) { node[n].reporters = 0; node[n].restartedPeers = 0; node[n].reportedTerm = 0; node[n].reportedRank = 0 }

inline appendEntry(n) {
	node[n].disk.log = node[n].disk.log | (node[n].disk.term << (2 * LENGTH(node[n].disk.log)));
	node[n].unsyncedCount = node[n].unsyncedCount + ASYNC_WRITES
}

inline commitPrefix(entries, length) {
	if
	:: length <= LENGTH(committedLog) -> assert(PREFIX(committedLog, length) == PREFIX(entries, length))
	:: else -> assert(PREFIX(entries, LENGTH(committedLog)) == committedLog); committedLog = PREFIX(entries, length)
	fi
}

inline completeIfCaughtUp(n) {
	if
	:: node[n].phase == FENCED && RANK(node[n].disk.log) >= node[n].floor ->
		node[n].phase = COMPLETE; node[n].floor = 0; clearReports(n)
	:: else
	fi
}

inline fence(floorTerm, floorRank) {
#ifndef MUTATION_KEEP_OLD_TERM
	observeTerm(i, floorTerm);
#endif
#ifndef MUTATION_NO_ABSTENTION
	self.disk.vote = (self.disk.vote == NONE -> i : self.disk.vote);
#endif
	self.floor = floorRank; self.phase = FENCED; self.grantTerm = 0; self.grantRank = 0;
	clearReports(i); completeIfCaughtUp(i)
}

inline resetProgress() {
#ifndef MUTATION_NO_PROGRESS_RESET
	peer.match[i] = (self.phase == SILENT -> 0 : peer.match[i])
#else
	skip
#endif
}

inline restart() {
	restartCount++; self.disk.log = PREFIX(self.disk.log, LENGTH(self.disk.log) - self.unsyncedCount); becomeFollower(i);
#ifndef MUTATION_NO_REJOIN
	self.phase = SILENT;
#endif
	self.floor = 0; self.grantTerm = 0; self.grantRank = 0;
	clearReports(i);
	for (k : 0 .. NODES - 1) {
		node[k].restartedPeers = node[k].restartedPeers | ((node[k].reporters != 0) << i);
		node[k].marker[i] = 0 /* It names the previous incarnation. */
	};
#ifdef WITNESS_COLD_START
	wereAllSilent = committedLog > 0;
	for (k : 0 .. NODES - 1) { wereAllSilent = wereAllSilent && node[k].phase == SILENT };
#endif
	skip
}

#ifdef MUTATION_CAMPAIGN_WHILE_FENCED
#define MAY_CAMPAIGN (self.phase != SILENT)
#else
#define MAY_CAMPAIGN (self.phase == COMPLETE)
#endif

#ifdef MUTATION_NO_VOTE_FLOOR
#define REACHES_FLOOR true
#else
#define REACHES_FLOOR (RANK(self.disk.log) >= peer.floor)
#endif

#ifdef MUTATION_QUORUM_OF_REPORTS
#define HAS_REPORTS (COUNT(self.reporters) + 1 >= QUORUM)
#else
#define HAS_REPORTS (COUNT(self.reporters) + 1 == NODES)
#endif

#ifdef MUTATION_GRANT_WITHOUT_MARKER
/* The leader vouches for its log as it is. */
#define MAY_GRANT (peer.role == LEADER)
#define GRANT_INDEX LENGTH(peer.disk.log)
#else
#define MAY_GRANT (peer.marker[i] > 0 && peer.commit >= peer.marker[i])
#define GRANT_INDEX peer.marker[i]
#endif

#ifdef LOST_LEADER_WRITE
/*
 * Limits a search of five nodes to this order: node 0 leads term 1, the damageable nodes lose
 * their disks, node 0 commits and restarts, and node 1 campaigns.
 */
#define IS_CAMPAIGN_IN_SCOPE (i == 0 && self.disk.term == 0 || i == 1 && restartCount == MAX_RESTARTS)
#define IS_DAMAGE_IN_SCOPE (!HAS(damagedNodes, i) && committedLog == 0 && self.disk.log > 0)
#define IS_RESTART_IN_SCOPE (i == 0 && committedLog > 0 && restartCount == MAX_RESTARTS - 1)
#else
#define IS_CAMPAIGN_IN_SCOPE (i < CANDIDATES)
#define IS_DAMAGE_IN_SCOPE true
#define IS_RESTART_IN_SCOPE true
#endif

/* The steps that node i takes alone. */
proctype replica(byte i) {
end:	do
	/* Campaign. */
	:: d_step { IS_CAMPAIGN_IN_SCOPE && MAY_CAMPAIGN && self.role != LEADER && self.disk.term < MAX_TERM ->
		self.disk.term++; self.disk.vote = i; self.role = CANDIDATE; self.votes = 1 << i }
	/* Win. */
	:: d_step { self.role == CANDIDATE && COUNT(self.votes) >= QUORUM ->
#ifdef WITNESS_COLD_START
		assert(!wereAllSilent || damagedNodes == 0);
#endif
		assert(!HAS(termsWithLeader, self.disk.term));
		termsWithLeader = termsWithLeader | (1 << self.disk.term); self.role = LEADER; self.votes = 0 }
	/* Accept a command. */
	:: d_step { self.role == LEADER && LENGTH(self.disk.log) < MAX_LENGTH -> appendEntry(i) }
	/* Finish the leader's own writes. */
	:: d_step { self.unsyncedCount > 0 -> self.unsyncedCount = 0 }
	/* Commit the next entry of the leader's term if a quorum has acknowledged it. */
	:: d_step { self.role == LEADER && self.commit < LENGTH(self.disk.log) ->
		commitIndex = self.commit + 1;
		do
		:: commitIndex < LENGTH(self.disk.log) && TERM_AT(self.disk.log, commitIndex) != self.disk.term -> commitIndex++
		:: else -> break
		od;
		ackCount = (LENGTH(self.disk.log) - self.unsyncedCount >= commitIndex);
		for (k : 0 .. NODES - 1) { ackCount = ackCount + (self.match[k] >= commitIndex) };
		if
		:: ackCount >= QUORUM && TERM_AT(self.disk.log, commitIndex) == self.disk.term ->
			self.commit = commitIndex; commitPrefix(self.disk.log, commitIndex)
		:: else
		fi }

	/* Restart, with the disk intact or rolled back. The first old disk is the empty one. */
	:: d_step { IS_RESTART_IN_SCOPE && restartCount < MAX_RESTARTS -> restart() }
	:: d_step { IS_DAMAGE_IN_SCOPE && restartCount < MAX_RESTARTS && HAS(DAMAGEABLE, i) && COUNT((damagedNodes | (1 << i))) < QUORUM ->
		damagedNodes = damagedNodes | (1 << i);
		self.disk.term = oldDisk[i].term; self.disk.vote = oldDisk[i].vote; self.disk.log = oldDisk[i].log;
		self.unsyncedCount = 0; restart() }
	:: d_step { ROLLBACK && restartCount == 0 && HAS(DAMAGEABLE, i) ->
		oldDisk[i].term = self.disk.term; oldDisk[i].vote = self.disk.vote; oldDisk[i].log = self.disk.log }

	/* Use a grant. */
	:: d_step { self.phase == SILENT && self.grantTerm > 0 ->
#ifdef WITNESS_GRANT
		assert(self.grantTerm == 0);
#endif
		fence(self.grantTerm, self.grantRank) }
	/* Use the reports of one round. A later round may lower the floor. */
	:: d_step { self.phase == SILENT && HAS_REPORTS -> fence(self.reportedTerm, self.reportedRank) }
	:: d_step { self.phase == FENCED && HAS_REPORTS ->
		self.floor = (self.reportedRank < self.floor -> self.reportedRank : self.floor);
		clearReports(i); completeIfCaughtUp(i) }
	od
}

/* The requests of node i to node j. */
proctype link(byte i; byte j) {
end:	do
	/* Request a vote. */
	:: d_step { self.role == CANDIDATE && peer.phase != SILENT && peer.disk.term <= self.disk.term && REACHES_FLOOR ->
		observeTerm(j, self.disk.term);
		if
		:: (peer.disk.vote == NONE || peer.disk.vote == i) && RANK(self.disk.log) >= RANK(peer.disk.log) ->
			peer.disk.vote = i; self.votes = self.votes | (1 << j)
		:: else
		fi }
	/* Replicate the entry after the acknowledged ones. */
	:: d_step { self.role == LEADER && peer.phase != SILENT && peer.disk.term <= self.disk.term &&
			self.match[j] < LENGTH(self.disk.log) ->
		observeTerm(j, self.disk.term); becomeFollower(j);
		self.match[j]++;
		if
		:: PREFIX(peer.disk.log, self.match[j]) != PREFIX(self.disk.log, self.match[j]) ->
			peer.disk.log = PREFIX(self.disk.log, self.match[j])
		:: else
		fi;
		completeIfCaughtUp(j) }
	/* A heartbeat commits what the leader believes the follower to hold, without comparing logs. */
	:: d_step { self.role == LEADER && peer.phase != SILENT && peer.disk.term <= self.disk.term &&
			self.match[j] > 0 && self.commit >= self.match[j] ->
		commitPrefix(peer.disk.log, self.match[j]) }

	/* Request a report. A peer that has restarted connects first, which starts a new round. */
	:: d_step { self.phase != COMPLETE && !HAS(self.reporters, j) ->
#ifndef MUTATION_NO_ROUNDS
		if
		:: HAS(self.restartedPeers, j) -> clearReports(i)
		:: else
		fi;
#endif
		resetProgress();
		self.reporters = self.reporters | (1 << j);
		self.reportedTerm = MAX(self.reportedTerm, peer.disk.term);
		self.reportedRank = MAX(self.reportedRank, RANK(peer.disk.log)) }
	/* Request a marker, and later receive its grant. */
	:: d_step { self.phase == SILENT && peer.role == LEADER && peer.marker[i] == 0 && LENGTH(peer.disk.log) < MAX_LENGTH ->
		resetProgress(); appendEntry(j); peer.marker[i] = LENGTH(peer.disk.log) }
	:: d_step { self.phase == SILENT && MAY_GRANT ->
		resetProgress();
		self.grantTerm = peer.disk.term; self.grantRank = TERM_AT(peer.disk.log, GRANT_INDEX) * 8 + GRANT_INDEX }
	od
}

init {
	byte i, j;
	atomic {
		for (i : 0 .. NODES - 1) {
			run replica(i);
			for (j : 0 .. NODES - 1) {
				if
				:: i != j -> run link(i, j)
				:: else
				fi
			}
		}
	}
}
