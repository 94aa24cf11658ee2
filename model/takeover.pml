/*
 * A volume's share passes from one site to another: internal/cluster/volume/takeover.go. README.md says what is checked.
 *
 * One stripe has three shares, of which any two decode, and there are four sites. Each site has one node, and site 0 has a spare.
 * Any process may pause for any time between two steps, or crash and begin again from the map.
 *
 * Each WITHOUT_ flag takes one safeguard out, and must make the check fail. See protocol.pml.
 */

#define SHARES 3
#define SITES 4
#define NODES 5
#define SPARE 4
#define site_of(n) ((n) % SITES)
#define has(n, share) (slots[n] >> (share) & 1)
#define member(site) (site_of(holder[0]) == site || site_of(holder[1]) == site || site_of(holder[2]) == site)
#define involved(n, share) (holder[share] == n || intent[site_of(n)] && target[site_of(n)] == n && wanted[site_of(n)] == share)

/* The cluster map. An intent of a site that has no share is a takeover. */
byte epoch = 1, moved;
byte holder[SHARES] = { 0, 1, 2 };
byte intent[SITES], wanted[SITES], target[SITES];

/* The nodes' disks, and the latest order to drop a slot that is on its way. */
byte slots[NODES], seal[NODES];
byte order_node, order_share, order_epoch;

bit alive, tombstone;
byte seals = SEALS;

inline write(share) {
	d_step {
		to[share] && seal[to[share] - 1] <= seen ->
		slots[to[share] - 1] = slots[to[share] - 1] | 1 << share;
		to[share] = 0
	}
}

/* The gateway writes by the map as it once saw it, however long ago. */
active proctype gateway() {
	byte seen, to[SHARES];
	d_step {
		!intent[0] && !intent[1] && !intent[2] && !intent[3] ->
		seen = epoch; to[0] = holder[0] + 1; to[1] = holder[1] + 1; to[2] = holder[2] + 1
	}
	do
	:: write(0)
	:: write(1)
	:: write(2)
	:: atomic { !to[0] && !to[1] && !to[2] && !tombstone -> alive = 1; seen = 0; break }
	od
}

inline forget(site) { intent[site] = 0; wanted[site] = 0; target[site] = 0 }

inline intend(site, share, n) { seals--; epoch++; intent[site] = epoch; wanted[site] = share; target[site] = n }

inline for_slot(n, share) {
	if
	/* A takeover, or a repair inside site 0. */
	:: d_step { seals && !member(site_of(n)) && n != SPARE -> intend(site_of(n), share, n) }
	:: d_step { seals && site_of(holder[share]) == site_of(n) && holder[share] != n -> intend(site_of(n), share, n) }
#ifdef WITHOUT_SPARING_TARGETS
	:: d_step { has(n, share) && holder[share] != n -> order_node = n; order_share = share; order_epoch = epoch }
#else
	:: d_step { has(n, share) && !involved(n, share) -> order_node = n; order_share = share; order_epoch = epoch }
#endif
	fi
}

inline for_node(n) {
	if
	:: for_slot(n, 0)
	:: for_slot(n, 1)
	fi
}

/* Anyone may call a takeover off. */
inline call_off(site) { d_step { intent[site] && !member(site) -> epoch++; forget(site) } }

active proctype world() {
	do
	:: for_node(0)
	:: for_node(1)
	:: for_node(3)
	:: for_node(SPARE)
	:: call_off(0)
	:: call_off(1)
	:: call_off(3)
	:: d_step {
		order_epoch ->
		if
#ifndef WITHOUT_RETURN_GUARD
		:: seal[order_node] > order_epoch
#endif
		:: else -> slots[order_node] = slots[order_node] & ~(1 << order_share)
		fi;
		order_node = 0; order_share = 0; order_epoch = 0
	}
	od
}

inline seal_and_list(n, share) {
#ifndef WITHOUT_SEALING_THE_REST
	seal[n] = (seal[n] < listed -> listed : seal[n]);
#endif
	found = found | has(n, share)
}

#ifdef WITHOUT_SAME_TAKEOVER
#define SAME_INTENT intent[site]
#else
#define SAME_INTENT (intent[site] == listed)
#endif

#define next ((share + 1) % SHARES)
#define last ((share + 2) % SHARES)

/* The share's present holder is neither sealed nor listed, since it may be dead. */
proctype healer(byte site) {
	byte listed, then_moved, nodes[SHARES], share, to;
	bit found, done;
again:
	atomic {
		intent[site] ->
		listed = intent[site]; then_moved = moved; share = wanted[site]; to = target[site];
		nodes[0] = holder[0]; nodes[1] = holder[1]; nodes[2] = holder[2]
	}
	d_step { seal[to] = (seal[to] < listed -> listed : seal[to]); seal_and_list(nodes[next], next) }
	d_step { seal_and_list(nodes[last], last) }
	if
	:: d_step { !found || has(to, share) -> done = 1 }
	:: d_step {
		found && (has(nodes[share], share) || has(nodes[next], next) && has(nodes[last], last)) ->
		slots[to] = slots[to] | 1 << share; done = 1
	}
	:: d_step { found && !alive -> tombstone = 1; done = 1 }
	:: skip /* a crash */
	fi;
	atomic {
		if
		:: done && SAME_INTENT && moved == then_moved ->
			epoch++; moved = epoch;
			share = wanted[site]; to = target[site];
			forget(site_of(holder[share]));
			forget(site);
			holder[share] = to
		:: else
		fi;
		listed = 0; then_moved = 0; nodes[0] = 0; nodes[1] = 0; nodes[2] = 0; share = 0; to = 0; found = 0; done = 0
	}
	goto again
}

init { atomic { run healer(0); run healer(1); run healer(3) } }

/* Each node that the map names has its share of an acknowledged stripe. */
never {
	do
	:: alive && !(has(holder[0], 0) && has(holder[1], 1) && has(holder[2], 2)) -> assert(false)
	:: !tombstone
	od
}
