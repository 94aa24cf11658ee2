/*
 * Markers: rules 1 and 2 of internal/ledger/consensus. etcd is copied once, at any moment, and then both groups run.
 * No watch passes from one to the other.
 * One ledger opens an epoch, and all who follow it must see one chain. README.md says what is checked.
 *
 * Each put has its own bit, and a history or a chain is a set of them.
 * Each WITHOUT_ flag takes one safeguard out, as in protocol.pml. See journal/ledger-consensus.md.
 */

#define lowest(set) ((set) & -(set))
#define after(set, event) ((set) & ~(2 * (event) - 1 | (event)) | ((event) -> 0 : (set)))

byte history[2], puts;
bit copied;
byte chain; /* the events of the epoch, as far as any log has them */

inline put(group) { history[group] = history[group] | 1 << puts; puts++ }

active proctype etcd() {
end:
	do
	:: d_step { !copied -> copied = 1; history[1] = history[0] }
	:: d_step { puts < PUTS -> put(0) }
	:: d_step { puts < PUTS && copied -> put(1) }
	od
}

/* A new watch may begin anywhere in the past, as on a member that lags. */
inline open(group) {
	watched = group; seen = 0; marked = 0;
#ifndef WITHOUT_NEW_MARKER
	markers = 0
#endif
}

#ifdef WITHOUT_MARKER
#define counts (seen != 0)
#else
#define counts marked
#endif

active [2] proctype ledger() {
	bit watched, marked;
	byte markers, seen, next;
end:
	do
	:: d_step { open(0) }
	:: d_step { copied -> open(1) }
	:: d_step { puts < PUTS -> markers = markers | 1 << puts; put(0) }
	:: d_step { puts < PUTS && copied -> markers = markers | 1 << puts; put(1) }
#ifdef WITHOUT_PUTTING_ONCE
	:: d_step { puts < PUTS && copied -> markers = markers | 1 << puts; history[0] = history[0] | 1 << puts; put(1) }
#endif
	:: d_step { !chain && counts -> chain = seen }

	/* The next event. Fetching can have brought the log to any point of the chain. */
	:: d_step {
		after(history[watched], seen) ->
		next = lowest(after(history[watched], seen));
		if
		:: counts && chain & seen -> assert(!after(chain, seen) || lowest(after(chain, seen)) == next); chain = chain | next
		:: else
		fi;
		marked = marked || markers & next; seen = next; next = 0
	}
	od
}
