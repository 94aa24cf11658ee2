/*
 * The ledgers' log on the nodes: internal/ledger/archive, and the witnesses of internal/stripeio/census. README.md says what is checked.
 *
 * A majority of the ledgers is one actor. There are two volumes of three holders, which are bits 0 to 2 and bits 3 to 5.
 * A log is the set of its entries, and no entry is made twice. Each WITHOUT_ flag takes one safeguard out, as in protocol.pml.
 */

#define has(set, i) ((set) >> (i) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3) + has(s, 4) + has(s, 5))
#define within(a, b) (((a) & ~(b)) == 0)
#define max(a, b) ((a) > (b) -> (a) : (b))
#define FIRST 7
#define SECOND 56

/* Segments and checkpoints. Each has the entries of a log that are not in its start. */
byte files, holders[FILES], generation[FILES], start[FILES], entries[FILES];
byte away;          /* the files before this one are on disks that have left, and may return */
byte claimed = 1;   /* the highest claim on the nodes. It is on all holders of a volume, so each survey sees it */
byte highest = 1;   /* of all generations, and so the least that the map's token stands for */
byte old, damaged;  /* holders */

bit serving = 1;
byte log, epoch = 1, durable, tried;
byte safe;                           /* the latest generation in which they have had a safe entry */
byte spare, spare_epoch, spare_safe; /* the disks that they were last taken off */

byte made, starts, loads, backup;
byte shown; /* all that was acknowledged or read, and that no operator has given up */

/* The furthest segment that a gateway has stored whole. With REMEMBERING, that gateway outlives every fault. */
byte stored_generation, stored_entries;

hidden byte i, top, seen, pieces;

#if defined(WITHOUT_EVERY_HOLDER)
#define stored(on) (size(on) >= 2)
#elif defined(WITHOUT_ONE_VOLUME)
#define stored(on) (size(on) >= 3)
#else
#define stored(on) (within(FIRST, on) || within(SECOND, on))
#endif

#ifdef WITHOUT_DURABLE_START
#define START tried
#else
#define START durable
#endif

/* With one disk that is old unnoticed, a restore is safe. With two, only an opening that has heard every holder is. */
#if defined(REMEMBERING)
#define WITNESSES 1
#elif defined(WITHOUT_TWO_WITNESSES) || defined(WITHOUT_ALL_WITNESSES)
#define WITNESSES OLD
#else
#define WITNESSES (OLD + 1)
#endif

#ifdef WITHOUT_DAMAGE_FLAG
#define clean(up) (up)
#else
#define clean(up) ((up) & ~damaged)
#endif

#ifdef WITHOUT_EVERY_VOLUME
#define conclusive(up) (size(clean(up) & FIRST) >= WITNESSES)
#else
#define conclusive(up) (size(clean(up) & FIRST) >= WITNESSES && size(clean(up) & SECOND) >= WITNESSES)
#endif

#define by_generation(g, s, h, t) ((g) > (h) || (g) == (h) && size(s) > size(t))
#ifdef WITHOUT_GENERATION_FIRST
#define later(g, s, h, t) (size(s) > size(t) || size(s) == size(t) && (g) > (h))
#else
#define later(g, s, h, t) by_generation(g, s, h, t)
#endif
#if defined(WITHOUT_YIELDING)
#define kept_wins (size(log) >= size(entries[top]))
#elif defined(WITHOUT_SAFE_GENERATION)
#define kept_wins by_generation(epoch, log, generation[top], entries[top])
#else
#define kept_wins (safe > generation[top] || within(entries[top], log))
#endif

#if defined(REMEMBERING) && !defined(WITHOUT_GATEWAYS_MEMORY)
#define remember() if :: by_generation(epoch, log, stored_generation, stored_entries) -> stored_generation = epoch; stored_entries = log :: else fi
#else
#define remember() skip
#endif
#define falls_short (stored_generation && !within(stored_entries, log) && \
	(top == FILES || by_generation(stored_generation, stored_entries, generation[top], entries[top])))

inline acknowledge() {
	assert(within(shown, log));
	shown = log; durable = log; safe = epoch
}

inline put(on, from) {
	holders[files] = on; generation[files] = epoch; start[files] = from; entries[files] = log;
	files++
}

inline lose(holder) {
	for (i : 0 .. FILES - 1) { holders[i] = holders[i] & ~(holder) }
	i = 0
}

/* The ledgers survey the holders that are up, and open a generation. They show nothing until they have stored a segment in it. */
inline open(up) {
	top = FILES; seen = 0; pieces = 0;
	for (i : away .. FILES - 1) {
		if
		:: holders[i] & (up) ->
			seen = max(seen, generation[i]); pieces = pieces | entries[i] & ~start[i];
			top = (top == FILES || later(generation[i], entries[i], generation[top], entries[top]) -> i : top)
		:: else
		fi
	}
#ifdef REMEMBERING
	if
	:: falls_short || top < FILES && !within(entries[top], pieces) -> assert(old | damaged | away) /* they stay closed, but never without a loss */
	:: else -> go_on()
	fi
#else
	go_on()
#endif
}

inline go_on() {
	durable = 0;
	if
	:: top < FILES ->
		assert(within(entries[top], pieces)); /* there is no gap */
		durable = start[top];
		log = (kept_wins -> log : entries[top])
	:: else
	fi;
	assert(within(shown, log));
#ifdef WITHOUT_CLAIM
	epoch = max(max(seen, epoch), 1) + 1;
#else
	epoch = max(claimed, epoch) + 1;
#endif
#ifdef WITHOUT_STORING_AGAIN
	acknowledge();
#endif
	highest = max(highest, epoch); tried = durable; serving = 1
}

/* A generation is claimed before its first segment, so one that has none may never have been. */
#define STORE(on) d_step { serving && files < FILES && log != durable -> \
	claimed = max(claimed, epoch); put(on, START); tried = log; if :: stored(on) -> remember(); acknowledge() :: else fi }
#define OPEN(up) d_step { !serving && conclusive(up) -> open(up) }
#define OPEN_WITH(up) OPEN(up) :: OPEN(up | 8) :: OPEN(up | 32) :: OPEN(up | 24) :: OPEN(up | 48) :: OPEN(up | 56)
#define GO_BACK(holder) d_step { size(old) < OLD && !(old & holder) -> old = old | holder; lose(holder) }
#define DAMAGE(holder) d_step { size(damaged) < DAMAGED && !(damaged & holder) -> damaged = damaged | holder; lose(holder) }
#define STOP (starts < STARTS)

active proctype cluster() {
end:
	do
	:: d_step { serving && made < ENTRIES -> log = log | 1 << made; made++ }

	/* A segment is whole on either volume, or is on some holders of one, or has a hedge and is on some of each. */
	:: STORE(FIRST) :: STORE(1)
#if LOADS == 0
	:: STORE(SECOND) :: STORE(3) :: STORE(3 | 8)
#endif

	/* The ledgers stop, and come back on their own disks, on empty ones, or on those that they had before. */
	:: d_step { STOP -> starts++; serving = 0; durable = 0; tried = 0 }
	:: d_step { STOP -> starts++; serving = 0; durable = 0; tried = 0;
		spare = log; spare_epoch = epoch; spare_safe = safe; log = 0; epoch = 0; safe = 0 }
	:: d_step { !serving && spare_epoch -> log = spare; epoch = spare_epoch; safe = spare_safe; spare = 0; spare_epoch = 0; spare_safe = 0 }
	:: OPEN_WITH(1) :: OPEN_WITH(2) :: OPEN_WITH(4) :: OPEN_WITH(3) :: OPEN_WITH(5) :: OPEN_WITH(6) :: OPEN_WITH(7)

	:: GO_BACK(1) :: GO_BACK(2) :: GO_BACK(4)
	:: DAMAGE(1) :: DAMAGE(2) :: DAMAGE(4)

	/* An operator takes a backup, and loads it once all the disks with the log have left. Those may return. */
	:: d_step { loads < LOADS -> backup = shown }
	:: d_step {
		!serving && epoch == 0 && loads < LOADS && files < FILES ->
		loads++; away = files;
#ifdef WITHOUT_MAP_TOKEN
		epoch = 2;
#else
		epoch = highest + 1;
#endif
		claimed = epoch; highest = max(highest, epoch);
		log = backup; shown = backup; put(FIRST, 0);
		log = 0; epoch = 0
	}
	:: d_step { away > 0 -> away = 0; claimed = highest }
	od
}
