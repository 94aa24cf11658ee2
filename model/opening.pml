/*
 * Gateways open volumes: internal/clustermap/create.go and access.go. README.md says what is checked.
 *
 * Two gateways lay out volumes by the map as they once saw it. The healer of site 0 is stolen, and an operator drains site 3.
 */

#define THIEF 1   /* sets of sites are bits */
#define DRAINED 8
#define ALL 31

byte next, edition, active_sites = ALL;
byte sites[VOLUMES]; /* zero if there is no such volume */
bit detour[VOLUMES], closed[VOLUMES];

#ifdef WITHOUT_SAME_COUNTER
#define COUNTER true
#else
#define COUNTER (next == id)
#endif

#ifdef WITHOUT_SAME_EDITION
#define EDITION true
#else
#define EDITION (edition == seen)
#endif

active [2] proctype gateway() {
	byte id, seen, chosen;
	bit round;
end:
	do
	:: atomic {
		next < VOLUMES ->
		id = next; seen = edition;
		if
		:: chosen = active_sites; round = 0
		:: chosen = active_sites & ~THIEF; round = 1
		fi
	}
	d_step {
		if
		:: COUNTER && EDITION ->
			assert(id >= next && (chosen & ~active_sites) == 0);
			next = id + 1;
			if
			:: !sites[id] -> sites[id] = chosen; detour[id] = round
			:: else
			fi;
			assert(sites[id] == chosen)
		:: else
		fi
	}
	od
}

active proctype operator() { d_step { edition++; active_sites = active_sites & ~DRAINED } }

#ifdef WITHOUT_RESERVING
#define RESERVED false
#else
#define RESERVED detour[v]
#endif

active proctype thief() {
	byte v;
	do
	:: v = (v + 1) % VOLUMES
	/* It seals a volume that it has a share of, and begins a takeover of any other. */
	:: d_step { sites[v] && (sites[v] & THIEF || !RESERVED) -> closed[v] = 1; assert(!detour[v]) }
#ifdef WITHOUT_GATEWAYS_OPEN
	:: d_step { !sites[v] -> sites[v] = THIEF }
#endif
	od
}
