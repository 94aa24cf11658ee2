/*
 * A repair with too few holders to decode, which a spare parity makes up for: enoughWithSpares in internal/healer/core.
 * README.md says what is checked. The WITHOUT_ flags are as in protocol.pml. See journal/spares-repair.md.
 *
 * One stripe has four holders. LOST and NEAR are the repairing site's, FAR is in a site that answers, and OUT in one that does not.
 * LOST and OUT are only out of the healer's reach, so a gateway may still write to them. LOST's slot moves to TARGET.
 */

#define LOST 0
#define NEAR 1
#define FAR 2
#define OUT 3
#define TARGET 4

mtype = { none, good, junk };

mtype has[5] = none;
bit sealed[5];
bit unverified[5];
mtype spare = none; /* It takes no seal, and no write waits for it. */

bit begun, swapped, gap; /* the map */
bit alive, dead;         /* the catalog */
bit writing, lateLoss;

/* It saw the volume open, and needs every holder. */
active proctype gateway() {
	byte todo = 15;
	d_step { !begun -> writing = 1 }
	do
	:: d_step { todo & 1 && !sealed[LOST] -> has[LOST] = good; todo = todo & ~1 }
	:: d_step { todo & 2 && !sealed[NEAR] -> has[NEAR] = good; todo = todo & ~2 }
	:: d_step { todo & 4 && !sealed[FAR] -> has[FAR] = good; todo = todo & ~4 }
	:: d_step { todo & 8 && !sealed[OUT] -> has[OUT] = good; todo = todo & ~8 }
	:: atomic { !todo && !dead -> alive = 1; writing = 0; break }
	od
}

/* Any nodes may lose their disks at other times, but as in protocol.pml only one does during the write or the repair. */
inline restart(n) {
	atomic {
		!lateLoss ->
		lateLoss = writing || begun; unverified[n] = 1; sealed[n] = 0;
		if
		:: has[n] = none
		:: skip
		fi
	}
}

active proctype world() {
	do
	:: restart(NEAR)
	:: restart(FAR)
	:: d_step { has[LOST] == good && has[NEAR] == good -> spare = good }
	:: spare = junk
	:: spare = none
	od
}

inline list(n) {
	d_step {
		!(asked & 1 << n) ->
		asked = asked | 1 << n; witnesses++;
		sealed[n] = 1;
		found = found || has[n] != none;
		vouched = vouched || !unverified[n]
	}
}

#ifdef WITHOUT_VOUCHING
#define VOUCHED true
#else
#define VOUCHED vouched
#endif

active proctype job() {
	byte asked, witnesses;
	bit found, vouched, excused;
	mtype made = none;
	begun = 1;
	do
	:: list(NEAR)
	:: list(FAR)
#ifdef WITHOUT_PROMISED_WITNESSES
	:: d_step { !(asked & 1) -> asked = asked | 1; witnesses++; found = found || spare != none }
#endif
	/* The healer's word that there is a spare may be old, so the model asks for none. */
	:: witnesses >= 2 && VOUCHED -> break
	od;
	if
	:: !found
	:: found ->
		made = (has[NEAR] == good -> spare : none);
#ifndef WITHOUT_DIGEST
		made = (made == good -> good : none);
#endif
		if
		:: made != none -> has[TARGET] = made
		:: else -> d_step { dead = !alive; excused = alive }
		fi
	fi;
	d_step {
		swapped = 1;
#ifndef WITHOUT_GAP_FOR_STALE
		gap = excused
#endif
	}
}

/* No holder has wrong bytes, and the new one has an acknowledged stripe unless the map records that it does not. */
never {
	do
	:: has[TARGET] == junk || alive && swapped && has[TARGET] == none && !gap -> assert(false)
	:: else
	od
}
