/*
 * The ledgers' log: rules 3 to 9 of internal/ledger/consensus. Each epoch has one chain of entries
 * here, and ledger_fork.pml has the other case. README.md says what is checked.
 *
 * Each epoch owns LENGTH bits, one for each of its entries, and a log is the set of its entries. So of two logs, the
 * greater number ends later. Epoch 0 is open at the start, and its first entry is stable.
 *
 * A ledger reads a peer's state in one step and acts on it in any later one, which stands for a late report.
 * CANDIDATES may begin the first campaign, and FORGETFUL may lose their disks: these sets leave out symmetric cases.
 * Each WITHOUT_ flag takes one safeguard out, as in protocol.pml. See journal/ledger-consensus.md.
 */

#define has(set, i) ((set) >> (i) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3))
#define upto(log, n) ((log) & (2 << (n)) - 1)
#define epoch_of(log) (((log) >= 1 << LENGTH) + ((log) >= 1 << 2 * LENGTH))
#define ending(n) upto(chain[(n) / LENGTH], n)

#ifdef WITHOUT_EPOCH_ORDER
#define length(log) (size(log) + size(log >> 4) + size(log >> 8))
#define earlier(a, b) (length(a) < length(b))
#else
#define earlier(a, b) ((a) < (b))
#endif

/* With CHANGES, the last ledger is a standby, and takes over from the first. */
#define ALL ((1 << LEDGERS) - 1)
#define OLD (CHANGES -> ALL >> 1 : ALL)
#define NEW (ALL - 1)
#define voters(log) ((log) & finals -> NEW : OLD)
#ifdef WITHOUT_JOINT
#define next(log) voters(log)
#else
#define next(log) ((log) & joints -> NEW : OLD)
#endif
#define members(log) (voters(log) | next(log))

#define most(set, who) (2 * size(set & who) > LEDGERS - CHANGES)
#define majority(log, who) (most(voters(log), who) && most(next(log), who))
#ifdef WITHOUT_VOUCH_MAJORITY
#define vouch_quorum(log, who) who
#else
#define vouch_quorum(log, who) majority(log, who)
#endif
#ifdef WITHOUT_EPOCH_MAJORITY
#define epoch_quorum(log, who) who
#else
#define epoch_quorum(log, who) majority(log, who)
#endif

short chain[EPOCHS]; /* zero until the epoch is open */
short joints, finals; /* the entries that begin and end the change */
short stable = 1;
byte picked; /* the highest epoch */

short log[LEDGERS] = 1;
byte promised[LEDGERS];
short vouched[LEDGERS]; /* reports are on their way for ever */
short forgot[LEDGERS];  /* those from before a ledger's restart */
byte mets[LEDGERS];     /* the peers that have begun a session with it since */
#define met mets[me]

/* Who has answered a ledger's campaign in each round, and the latest end that they reported. */
byte firsts[LEDGERS], seconds[LEDGERS];
short bests[LEDGERS];
#define first firsts[me]
#define second seconds[me]
#define best bests[me]

/* One ledger at a time recovers from an old disk. */
#define NOBODY LEDGERS
byte forgetful = NOBODY, restarts = RESTARTS;
short target; /* the latest end that its peers reported */
short before; /* the entries that were made before its start */
byte proof;   /* the epoch in which a later one first became stable */

hidden short scratch;
hidden byte who, k;

#ifdef WITHOUT_VOUCH_LATER
#define may_vouch(i) true
#else
#define may_vouch(i) (i != forgetful)
#endif
#ifdef WITHOUT_PROMISE_LATER
#define may_promise(i) true
#else
#define may_promise(i) (i != forgetful)
#endif
#ifdef WITHOUT_PROMISE
#define in_epoch(i) true
#else
#define in_epoch(i) (promised[i] == epoch_of(log[i]))
#endif
#ifdef WITHOUT_STABLE_JOINT
#define may_finish(log) (log & joints)
#else
#define may_finish(log) (log & joints & stable)
#endif
#ifdef WITHOUT_LATEST_LOG
#define up_to_date true
#else
#define up_to_date !earlier(log[me], best)
#endif
#ifdef WITHOUT_EVERY_MEMBER
#define UNHEARD 1
#else
#define UNHEARD 0
#endif
#ifdef WITHOUT_CATCH_UP
#define caught_up true
#else
#define caught_up (log[me] >= target)
#endif
#ifdef WITHOUT_SESSIONS
#define in_old_session(i) (i != me)
#else
#define in_old_session(i) !has(mets[i], me)
#endif

#define me _pid

/* Leaves the bit of a log's last entry in scratch. */
inline last_of(entries) {
	scratch = entries;
	do
	:: scratch & scratch - 1 -> scratch = scratch & scratch - 1
	:: else -> break
	od;
	skip
}

inline vouch() {
	last_of(log[me]);
	vouched[me] = vouched[me] | (may_vouch(me) && in_epoch(me) -> scratch & ~stable : 0)
}

inline end_campaign(i) { firsts[i] = 0; seconds[i] = 0; bests[i] = 0 }

inline promise_by(i, e) {
	if
	:: e > promised[i] -> promised[i] = e; end_campaign(i)
	:: else
	fi
}
#define promise(e) promise_by(me, e)

/* One entry of an epoch's chain arrives, by the watch or by a fetch. Those that conflict with it go. */
#define TAKE(e) d_step { \
	e < EPOCHS && chain[e % EPOCHS] > log[me] -> \
	scratch = chain[e % EPOCHS] & ~log[me]; \
	log[me] = log[me] & chain[e % EPOCHS] | scratch & -scratch; \
	promise(e); vouch() }

/* The entry with bit n becomes stable. */
inline count(n) {
	who = 0;
	for (k : 0 .. LEDGERS - 1) { who = who | (has(vouched[k], n) || has(forgot[k], n) && in_old_session(k)) << k }
	if
	:: has(voters(ending(n)), me) && vouch_quorum(ending(n), who) ->
		assert((stable & ~ending(n)) == 0);
		proof = (before && !(stable & ~before) && ending(n) & ~before -> n / LENGTH : proof);
		stable = ending(n);
		for (k : 0 .. LEDGERS - 1) { vouched[k] = vouched[k] & ~stable; forgot[k] = forgot[k] & ~stable }
	:: else
	fi;
	skip
}
#define COUNT(n) d_step { has(log[me] & ~stable, n) && n / LENGTH == epoch_of(log[me]) -> count(n % (EPOCHS * LENGTH)) }

#define agrees(i) (i < LEDGERS && promised[i % LEDGERS] == promised[me] && may_promise(i))
inline note_answer(i) {
	second = second | 1 << i | 1 << me;
	best = (earlier(best, log[i % LEDGERS]) -> log[i % LEDGERS] : best)
}
#define would_agree(i) (i < LEDGERS && promised[i % LEDGERS] <= promised[me] && may_promise(i))
inline ask(i) { promise_by(i % LEDGERS, promised[me]); first = first | 1 << i }
#define ASK(i) d_step { first && !second && !has(first, i) && would_agree(i) -> ask(i) }
#define ASK_AGAIN(i) d_step { i != me && has(first & ~second, i) && epoch_quorum(log[me], first) && agrees(i) -> note_answer(i) }

#define MEET(i) d_step { \
	me == forgetful && i < LEDGERS && !has(met, i) -> \
	met = met | 1 << i; promise(promised[i % LEDGERS]); \
	target = (log[i % LEDGERS] > target -> log[i % LEDGERS] : target) }

/* The old disk has the entries below bit n, and no promise beyond them. */
#define RESTART(n) d_step { \
	restarts && has(FORGETFUL, me) && forgetful == NOBODY && !forgot[me] && has(log[me], n) -> \
	restarts--; forgetful = me; met = 1 << me; end_campaign(me); \
	forgot[me] = forgot[me] | vouched[me]; vouched[me] = 0; \
	log[me] = upto(log[me], n); promised[me] = epoch_of(log[me]); \
	before = chain[0] | chain[1 % EPOCHS] | chain[2 % EPOCHS] }

inline recover() {
#ifndef WITHOUT_SESSIONS
	forgot[me] = (met == ALL -> 0 : forgot[me]); /* which only saves states */
#endif
	forgetful = NOBODY; met = (forgot[me] -> met : 0); target = 0; before = 0; proof = 0;
	vouch()
}

#define EACH4(step) :: step(0) :: step(1) :: step(2) :: step(3)
#define EACH9(step) EACH4(step) :: step(4) :: step(5) :: step(6) :: step(7) :: step(8)

active [LEDGERS] proctype ledger() {
	chain[0] != 0;
end:
	do
	:: TAKE(0) :: TAKE(1) :: TAKE(2)
	EACH9(COUNT)

	:: d_step { picked < EPOCHS - 1 && (picked || has(CANDIDATES, me)) && may_promise(me) && has(members(log[me]), me) -> picked++; promise(picked); first = 1 << me }
	EACH4(ASK)
	EACH4(ASK_AGAIN)
	:: d_step {
		first && epoch_quorum(log[me], (second | 1 << me)) && up_to_date ->
		log[me] = log[me] | 1 << promised[me] * LENGTH; chain[promised[me]] = log[me];
		end_campaign(me); vouch()
	}

	EACH9(RESTART)
	EACH4(MEET)
	:: d_step { me == forgetful && size(members(log[me]) & ~met) <= UNHEARD && caught_up -> recover() }
#ifdef WITHOUT_OWN_ENTRY
	:: d_step { me == forgetful && log[me] & stable & ~1 -> recover() }
#else
	:: d_step { me == forgetful && log[me] & stable & ~before ->
#ifndef WITHOUT_PASSING_ON
		promise(proof); /* whoever says that it is stable has promised as much */
#endif
		recover()
	}
#endif
	od
}

/* An epoch's chain grows for ever, since an old etcd may go on running. Of the last epoch, one entry shows all. */
inline grow(e) { last_of(chain[e % EPOCHS]); scratch = scratch << 1; chain[e % EPOCHS] = chain[e % EPOCHS] | scratch }
#define has_room(e) (e < EPOCHS - 1 && chain[e % EPOCHS] && !has(chain[e % EPOCHS], (e + 1) * LENGTH - 1))
#define GROW(e) d_step { has_room(e) -> grow(e) } \
	:: d_step { has_room(e) && CHANGES && !(chain[e % EPOCHS] & joints) -> grow(e); joints = joints | scratch } \
	:: d_step { has_room(e) && may_finish(chain[e % EPOCHS]) && !(chain[e % EPOCHS] & finals) -> grow(e); finals = finals | scratch }

active proctype etcd() {
	chain[0] = 1;
end:
	do
	:: GROW(0) :: GROW(1) :: GROW(2)
	od
}
