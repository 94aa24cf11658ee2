/*
 * When a segment counts without a word from the other ledgers: internal/ledger/confirm.go. README.md says what is checked.
 *
 * A ledger stores segments, and does not notice when the others lose their disks and go on from a survey. There are four nodes.
 * Volume 0 is on nodes 0 and 1, and volume 1 on 2 and 3. Volume 2 is opened later, on 1 and 3.
 * Each WITHOUT_ flag takes one safeguard out, as in protocol.pml.
 */

#define first(v) ((v) == 0 -> 0 : ((v) == 1 -> 2 : 1))
#define second(v) ((v) == 0 -> 1 : 3)

byte token[4], drawn;  /* no token is drawn twice */
byte listed[4];        /* the segments that each node lists */
byte volumes = 2;
bit replaced, opened;
byte acknowledged, found;

inline draw(node) { d_step { drawn++; token[node] = drawn } }

inline write(node, answer) {
#ifdef WITHOUT_LISTING_FIRST
	answer = token[node] + 1; listed[node] = listed[node] | 1 << segment
#else
	listed[node] = listed[node] | 1 << segment; answer = token[node] + 1
#endif
}

#if defined(WITHOUT_THE_VOLUME)
#define A first(v)
#define B second(v)
#else
#define A (2 * v)
#define B (2 * v + 1)
#endif
#ifdef WITHOUT_EVERY_TOKEN
#define known (confirmed[A] == a || confirmed[B] == b)
#else
#define known (confirmed[A] == a && confirmed[B] == b)
#endif

active proctype ledger() {
	byte segment, v, a, b, confirmed[6];
	for (segment : 0 .. SEGMENTS - 1) {
		if :: v = 0 :: v = 1 :: volumes == 3 -> v = 2 fi;
		write(first(v), a); write(second(v), b);
		if
		:: known
		:: else ->
#ifndef WITHOUT_BARRIER
end:			!replaced; /* an entry that it proposes now becomes stable */
#endif
			d_step { confirmed[A] = a; confirmed[B] = b }
		fi;
		d_step { acknowledged = acknowledged | 1 << segment; assert(!opened || (acknowledged & ~found) == 0); a = 0; b = 0 }
	}
}

inline ask(node) {
#if defined(WITHOUT_DRAWING)
	found = found | listed[node]
#elif defined(WITHOUT_DRAWING_FIRST)
	found = found | listed[node]; draw(node)
#else
	draw(node); found = found | listed[node]
#endif
}

/* The survey hears one holder of each volume that there was when it began. */
active proctype others() {
	byte v, there;
	replaced = 1; there = volumes;
	for (v : 0 .. there - 1) { if :: ask(first(v)) :: ask(second(v)) fi }
	atomic { opened = 1; assert((acknowledged & ~found) == 0) }
}

active proctype gateway() { volumes = 3 }

/* A node restarts, perhaps on a copy of its disk from before the survey. */
active proctype operator() {
	byte node;
	select (node : 0 .. 3);
#ifdef WITHOUT_MEMORY
	token[node] = 0
#else
	draw(node)
#endif
}
