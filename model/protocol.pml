/*
 * One volume, one stripe and three sites: the write, seal, list, rebuild, swap, commit and reclaim
 * protocol of internal/cluster/volume, internal/healer and internal/catalog. README.md says what is checked
 * and what is left out.
 *
 * Each site has one position and two nodes, and any two fragments decode. Any process may pause
 * for any time between two steps. A node that is dead or cut off is one that is never reached.
 *
 * Each WITHOUT_ flag takes one safeguard out, and must make the check fail.
 * That shows that the safeguard is needed, and that the model can see it. They are off because the product has them all,
 * and `go test ./model` turns each on in turn. There is no gain to measure. See journal/model.md.
 */

#define SITES 3
#define NODES 6
#define DECODABLE 2
#define RUNS (1 << SITES)
#define node(site, which) (2 * (site) + (which))
#define holder(site) node(site, which[site])
#define spare(site) node(site, 1 - which[site])
#define gaps (gap[0] || gap[1] || gap[2])
#define involved(n) (holder(n / 2) == n || moving[n / 2])

/* The cluster map. */
byte epoch = 1;
bit which[SITES];     /* of its two nodes holds the site's position */
byte intent[SITES];     /* the epoch of the site's intent, or 0 */
bit moving[SITES];    /* the intent hands the position to the spare */
byte moved[SITES];    /* a bit for each site whose position has changed hands since this one's job began, and RUNS */
bit gap[SITES];       /* the site's gap names the stripe */
bit unrecorded[NODES]; /* the node's Boot in the map is not its present one */

/* The nodes' disks. */
bit has[NODES];
byte seal[NODES];

/* The catalog. */
bit written;   /* the stripe has a name */
bit alive;     /* committed and acknowledged */
bit tombstone;
bit condemned; /* Settle has told someone that the stripe is dead */

/* What each site's leading healer knows, and what any healer may have sent. */
bit unseen[NODES];   /* it has not polled the node since the node started */
bit doubted[NODES];
bit settling[SITES]; /* its job began after the doubt was raised */
byte term[SITES];
byte stray[NODES];   /* the last epoch at which the node had no part in the volume */

/* The bounds of the search. */
byte seals = SEALS, restarts = RESTARTS, takeovers = TAKEOVERS, unlucky = NODES;
byte begun; /* Without a takeover the sites are alike, so let them seal for the first time in order. */

/* Settle records the stripe as dead unless it is alive, in one transaction. */
inline settle() {
	if
	:: alive
	:: else ->
		condemned = 1;
#ifndef WITHOUT_TOMBSTONE
		tombstone = 1;
#endif
	fi
}

inline write(site) {
	d_step {
		to[site] && seal[to[site] - 1] <= seen ->
		has[to[site] - 1] = 1;
		to[site] = 0
	}
}

/* The gateway writes under the epoch at which it saw the volume open. A refusal ends it. */
active proctype gateway() {
	byte seen, to[SITES]; /* one more than each node that has yet to take its fragment */
	d_step {
		!intent[0] && !intent[1] && !intent[2] ->
		written = 1;
		seen = epoch;
		to[0] = holder(0) + 1; to[1] = holder(1) + 1; to[2] = holder(2) + 1
	}
	do
	:: write(0)
	:: write(1)
	:: write(2)
	:: atomic { !to[0] && !to[1] && !to[2] && !tombstone -> alive = 1; seen = 0; break }
	od
}

/* The reclaimer and the audit may take the stripe for abandoned at any moment. */
active proctype reclaimer() {
	d_step { written && !alive -> settle() }
}

inline for_node(n) {
	if
	/* Free, however late. */
	:: d_step { condemned && has[n] -> has[n] = 0 }

	/* DropSlot, however late. An order under the last epoch possible does all that earlier ones do. */
	:: d_step { has[n] && !intent[n / 2] && !gaps && holder(n / 2) != n -> has[n] = 0 }
#ifdef WITHOUT_DROP_GUARD
	:: d_step { has[n] && stray[n] -> has[n] = 0 }
#else
	:: d_step { has[n] && stray[n] && seal[n] <= stray[n] -> has[n] = 0 }
#endif

	/* A restart, on a disk that has lost its seal and perhaps its fragment. */
	:: atomic {
		restarts && (unlucky == NODES || unlucky == n) ->
		restarts--; unlucky = (restarts -> n : NODES);
		unseen[n] = 1;
		unrecorded[n] = takeovers && n / 2 == 0; /* only a new leader looks */
		seal[n] = 0;
		if
		:: has[n] = 0
		:: has[n]
		fi
	}

	/* The healer polls it, and finds a new Boot. */
	:: d_step {
		unseen[n] ->
		unseen[n] = 0;
		if
		:: involved(n) ->
			doubted[n] = 1;
#ifndef WITHOUT_DOUBT_NUMBERS
			settling[n / 2] = 0
#endif
		:: else
		fi
	}
	:: d_step { doubted[n] && !involved(n) -> doubted[n] = 0 }

	/* The map records that it has caught up. */
#ifdef WITHOUT_WAIT_TO_RECORD
	:: d_step { unrecorded[n] && !unseen[n] -> unrecorded[n] = 0 }
#else
	:: d_step { unrecorded[n] && !unseen[n] && !doubted[n] -> unrecorded[n] = 0 }
#endif
	fi
}

inline for_site(site) {
	if
	/* Volume.Seal. The schedule may ask for one at any time, with a move or without. */
	:: atomic {
		seals && site < HEALERS && (site <= begun || TAKEOVERS) ->
		seals--; begun = begun + (site == begun);
		stray[spare(site)] = (intent[site] || gaps -> stray[spare(site)] : epoch);
		epoch++;
		intent[site] = epoch;
		if
		:: moving[site] = 0
		:: moving[site] = 1
		fi
	}

	/* A standby takes over and knows only the map. The old leader's job runs on. */
	:: d_step {
		takeovers && site == 0 ->
		takeovers--;
		term[site]++;
		settling[site] = 0;
		doubted[node(site, 0)] = 0; unseen[node(site, 0)] = unrecorded[node(site, 0)];
		doubted[node(site, 1)] = 0; unseen[node(site, 1)] = unrecorded[node(site, 1)]
	}
	fi
}

active proctype world() {
	do
	:: for_node(0)
	:: for_node(1)
	:: for_node(2)
	:: for_node(3)
	:: for_node(4)
	:: for_node(5)
	:: for_site(0)
	:: for_site(1)
	:: for_site(2)
	od
}

inline seal_and_list(n) {
#ifndef WITHOUT_SEAL
	seal[n] = (seal[n] < listed -> listed : seal[n]);
#endif
	found = found | has[n]
}

inline ask(other) {
	d_step {
		other != site && !(asked & 1 << other) ->
		asked = asked | 1 << other;
		witnesses++;
		seal_and_list(nodes[other])
	}
}

/* The Go compares epochs, which would take far more states. No world has both a second healing site and two terms. */
#define note_move(other) moved[other] = (moved[other] -> moved[other] | moving[site] << site : 0)

#ifdef WITHOUT_QUORUM
#define ENOUGH 1
#else
#define ENOUGH DECODABLE
#endif

#ifdef WITHOUT_SWAP_GUARD
#define SAME_INTENT true
#else
#define SAME_INTENT (intent[site] == listed)
#endif

#ifdef WITHOUT_WITNESS_GUARD
#define SAME_WITNESSES true
#else
/* A job asks any sites that are enough. One that it could have done without is one that it did not ask. */
#define SAME_WITNESSES (!(asked & moved[site]))
#endif

#ifdef WITHOUT_TERM_GUARD
#define LEADING true
#else
#define LEADING (term[site] == mine)
#endif

/* The jobs of one term of one site's healer. Each works from the map as it was at its start. */
proctype jobs(byte site, mine) {
	byte listed, nodes[SITES], target, asked, witnesses;
	bit duty, found, lacks, done, excused;
next_job:
	atomic {
		intent[site] && term[site] == mine ->
		listed = intent[site]; moved[site] = RUNS;
		nodes[0] = holder(0); nodes[1] = holder(1); nodes[2] = holder(2);
		target = (moving[site] -> spare(site) : holder(site));
		settling[site] = doubted[target];
		duty = moving[site] || doubted[target] || gaps;
#ifndef WITHOUT_NAMES
		found = gaps;
#endif
		done = !duty
	}
	if
	:: !duty
	:: d_step {
			duty ->
			seal_and_list(target);
			lacks = !has[target];
			witnesses = (target == nodes[site]) /* a move's target never took the writes */
		}
		do
		:: ask(0)
		:: ask(1)
		:: ask(2)
		:: atomic { witnesses >= ENOUGH -> witnesses = 0; break }
		od;
		if
		:: d_step { !found || !lacks -> done = 1 }
		/* Rebuild and install, from two helpers or by copying. */
		:: d_step {
			found && lacks && (has[nodes[site]] || has[nodes[0]] + has[nodes[1]] + has[nodes[2]] >= DECODABLE) ->
			has[target] = 1; done = 1
		}
		/* It is partial, or out of reach. Only the catalog can excuse it. */
		:: d_step {
			found && lacks ->
#ifdef WITHOUT_SETTLE
			done = 1
#else
			settle(); done = condemned
#endif
		}
		/* It is alive, and the healer has given up on too many of its helpers, rightly or not. */
		:: d_step { found && lacks && alive -> excused = 1; done = 1 }
		fi
	fi;
	atomic { /* Volume.Swap, and the end of the job */
		if
		:: done && LEADING && SAME_INTENT && SAME_WITNESSES ->
			epoch++;
			note_move(0); note_move(1); note_move(2);
			which[site] = which[site] ^ moving[site];
			intent[site] = 0; moving[site] = 0;
#ifndef WITHOUT_GAP
			gap[site] = (duty -> excused : gap[site]);
#endif
			doubted[target] = doubted[target] && !settling[site]
		:: else
		fi;
		settling[site] = settling[site] && term[site] != mine;
		listed = 0; moved[site] = 0; asked = 0; nodes[0] = 0; nodes[1] = 0; nodes[2] = 0; target = 0;
		duty = 0; found = 0; lacks = 0; done = 0; excused = 0
	}
	goto next_job
}

init {
	byte site;
	atomic {
		for (site : 0 .. HEALERS - 1) { run jobs(site, 0) }
		if
		:: TAKEOVERS -> run jobs(0, 1)
		:: else
		fi
	}
}

/* An acknowledged stripe is on each of its volume's nodes, unless the map records that it is not, or
 * that node's healer knows better or will at its next poll. And nobody has been told that it may be freed. */
#define accounted(n) (has[n] || unseen[n] || doubted[n] || gap[n / 2])

never {
	do
	:: alive && (condemned || !accounted(holder(0)) || !accounted(holder(1)) || !accounted(holder(2))) -> assert(false)
	:: !tombstone /* A tombstone stays and forbids the commit, so the search need not go on past one. */
	od
}
