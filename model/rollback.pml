/*
 * One etcd group that is started on an old copy, one change and three sites: the rules of
 * internal/cluster/lineage and internal/etcd/fence, and the restore. README.md says what is checked.
 *
 * The change is the commit of a stripe if ERASING is 1, and otherwise the giving out of an id or an epoch.
 *
 * Each token ever made has its own bit. A token is written as the set of itself and all before it, and
 * so is a history. No healer or gateway remembers anything from before a rollback, which is the worst case.
 *
 * With THIEF, the first site's healer does whatever its certificate allows. Its nodes then count for nothing.
 *
 * Each WITHOUT_ flag takes one safeguard out, and must make the check fail.
 * That shows that the safeguard is needed, and that the model can see it. They are off because the product has them all,
 * and `go test ./model` turns each on in turn. There is no gain to measure. See journal/rollback.md.
 */

#define SITES 3
#define size(t) ((t & 1) + (t >> 1 & 1) + (t >> 2 & 1) + (t >> 3 & 1))
#ifdef WITHOUT_RANDOM
#define lacks(h, t) (size(t) > size(h)) /* as a revision number would have it */
#else
#define lacks(h, t) ((t & ~h) != 0)
#endif

#ifdef WITHOUT_TWO_SITES
#define QUORUM 1
#else
#define QUORUM 2
#endif

typedef Group {
	byte tokens, era;
	byte vouched[SITES];
	bit objects[SITES];
	bit fenced;
	bit listed, tombstone /* the change, and the stripe's burial */
}
Group now, copy, blank;

#define objections (now.objects[0] + now.objects[1] + now.objects[2])
#define later(site, h) ((now.vouched[site] & ~h) != 0)
#ifdef WITHOUT_LATER_TOKEN
#define confirmed(h) (!now.fenced && !objections)
#else
#define confirmed(h) (!now.fenced && !objections && later(0, h) + later(1, h) + later(2, h) >= QUORUM)
#endif

byte held[SITES]; /* by the site's nodes, on their disks */
bit stored;       /* the stripe is on the nodes */

/* The bounds of the search, and what only the checker knows. */
byte made, rollbacks = ROLLBACKS;
bit copied, rolled, acknowledged;
byte after; /* the tokens that were made while the group had the change */
bit known;  /* those have reached all sites but one */
#ifdef THIEF
#define reached ((held[1] & after) != 0 && (held[2] & after) != 0)
#define alarm (now.fenced || now.objects[1] || now.objects[2])
#else
#define alarm (now.fenced || objections)
#define reached (((held[0] & after) != 0) + ((held[1] & after) != 0) + ((held[2] & after) != 0) >= SITES - 1)
#endif

inline assign(to, from) {
	to.tokens = from.tokens; to.era = from.era; to.fenced = from.fenced;
	to.listed = from.listed; to.tombstone = from.tombstone;
	to.vouched[0] = from.vouched[0]; to.vouched[1] = from.vouched[1]; to.vouched[2] = from.vouched[2];
	to.objects[0] = from.objects[0]; to.objects[1] = from.objects[1]; to.objects[2] = from.objects[2]
}

active proctype world() {
	do
	/* A gateway stores the stripe, and commits it. */
	:: d_step { !stored && !acknowledged && !now.fenced -> stored = 1; now.listed = 1; acknowledged = 1 }

	/* A gateway makes a token. */
	:: d_step {
		made < TOKENS && !now.fenced ->
		now.tokens = now.tokens | 1 << made;
		after = after | now.listed << made;
		made++
	}

	/* The first site has a second healer, which hands tokens to the same nodes. */
	:: d_step { !lacks(now.tokens, held[0]) && now.tokens -> held[0] = now.tokens; known = known || reached }

	:: d_step { objections >= 2 && !now.fenced -> now.fenced = 1 }

#ifdef THIEF
	:: now.vouched[0] = now.tokens
	:: now.objects[0] = 1
#ifdef WITHOUT_SECONDING
	:: now.fenced = 1
#else
	:: d_step { now.objects[1] || now.objects[2] -> now.fenced = 1 }
#endif
#ifdef WITHOUT_GATEWAYS_TOKENS
	:: now.tokens = (1 << made) - 1
#endif
#endif

	/* An operator copies the members' folders, and later puts the copies back. */
	:: d_step { !copied && rollbacks -> copied = 1; assign(copy, now) }
	:: d_step { copied && rollbacks -> rollbacks--; rolled = 1; assign(now, copy); if :: !rollbacks -> assign(copy, blank) :: else fi }

	/* The restore merges what the nodes have, and its era lacks no earlier token. */
	:: d_step {
		rolled && (now.fenced || objections) ->
		now.listed = stored;
#ifndef WITHOUT_UNBURY
		now.tombstone = now.tombstone && !stored;
#endif
		now.era = ROLLBACKS - rollbacks; now.fenced = 0;
		now.tokens = (1 << made) - 1;
		now.vouched[0] = 0; now.vouched[1] = 0; now.vouched[2] = 0;
		now.objects[0] = 0; now.objects[1] = 0; now.objects[2] = 0
	}
	od
}

active [SITES] proctype attester() {
	byte said, seen, era;
#define site (_pid - 1)
	do
#ifdef WITHOUT_NODES_FIRST
	:: d_step { seen = now.tokens; era = now.era }
		d_step {
			said = held[site];
#else
	:: said = held[site];
		d_step {
			seen = now.tokens; era = now.era;
#endif
			if
			:: lacks(seen, said) -> now.objects[site] = now.objects[site] || now.era == era; seen = 0
			:: else
			fi;
			said = (seen -> said : 0); era = (seen -> era : 0)
		}
		d_step { /* It hands the token to the nodes, and vouches for it. */
			if
#ifdef WITHOUT_COMPARE
			:: seen ->
#else
			:: seen && held[site] == said ->
#endif
				held[site] = seen; known = known || reached;
				now.vouched[site] = (now.era == era && (seen & ~now.tokens) == 0 -> seen : now.vouched[site])
			:: else
			fi;
			said = 0; seen = 0; era = 0
		}
	od
}

#ifdef WITHOUT_SAME_HISTORY
#define SAME_HISTORY true
#else
#define SAME_HISTORY (now.era == began && (first & ~now.tokens) == 0)
#endif

active proctype healer() {
	byte began, first;
	if
	/* It frees a stripe that the group calls dead. */
	:: d_step {
			ERASING && stored && !now.fenced && !now.listed ->
			now.tombstone = 1; began = now.era; first = now.tokens
		}
		d_step { confirmed(first) && SAME_HISTORY -> assert(!known); stored = 0 }

	/* It has just started, and gives out the next id that the map has. */
	:: d_step { !ERASING && rolled -> began = now.era; first = now.tokens }
		d_step { confirmed(first) && SAME_HISTORY -> assert(now.listed || !known) }
	fi
}

/* There is no false alarm, and nothing that a restore has brought back is left buried. */
never {
	do
	:: !rolled && alarm -> assert(false)
	:: now.listed && now.tombstone -> assert(false)
	:: true
	od
}
