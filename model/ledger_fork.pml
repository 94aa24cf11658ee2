/*
 * An epoch of the ledgers' log that has two branches, and one epoch after it: "Forks" in internal/ledger/consensus.
 * Any ledger may follow either branch. README.md says what is checked.
 *
 * A log is the set of its entries. The branches have bits 0 and 1, and bits 2 and 3. Bit 4 opens the next epoch.
 * Each WITHOUT_ flag takes one safeguard out, as in protocol.pml. See journal/ledger-consensus.md.
 */

#define has(set, i) ((set) >> (i) & 1)
#define size(s) (has(s, 0) + has(s, 1) + has(s, 2) + has(s, 3))
#define within(a, b) (((a) & ~(b)) == 0)
#define lowest(set) ((set) & -(set))
#define OPENING 16

#ifdef WITHOUT_MORE_THAN_TWO
#define enough(who) (size(who) >= 2)
#else
#define enough(who) (2 * size(who) > LEDGERS)
#endif
#ifdef WITHOUT_STAY_ON_BRANCH
#define may_leave_for(branch) true
#else
#define may_leave_for(branch) (stable & (branch))
#endif
#ifdef WITHOUT_SAME_BRANCH
#define half_agree true
#else
#define half_agree (2 * size(agreeing) >= LEDGERS)
#endif

byte log[LEDGERS], stable;
byte vouchers[5]; /* by entry */
byte promised;    /* who has, to ledger 0 */
byte opened;      /* the log with which the next epoch began */

#define me _pid

inline take(chain) {
	log[me] = log[me] & (chain) | lowest((chain) & ~log[me]);
	for (n : 0 .. 4) {
		vouchers[n] = vouchers[n] | (has(log[me], n) && (n == 4 || !has(promised, me))) << me
	}
	n = 0
}

#define FOLLOW(branch) d_step { \
	log[me] < OPENING && size(log[me]) < 2 && (within(log[me], branch) || may_leave_for(branch)) -> take(branch) }
#define COUNT(n, chain) d_step { enough(vouchers[n]) && !within(chain, stable) -> assert(within(stable, chain)); stable = chain }

active [LEDGERS] proctype ledger() {
	byte n;
end:
	do
	:: FOLLOW(3)
	:: FOLLOW(12)
	:: promised = promised | 1 << me
	:: d_step { opened && log[me] != opened -> promised = promised | 1 << me; take(opened) }
	:: COUNT(0, 1) :: COUNT(1, 3) :: COUNT(2, 4) :: COUNT(3, 12) :: COUNT(4, opened)
	od
}

/* Ledger 0 notes where each log ended at some time after its promise. */
#define HEAR(i) d_step { has(promised & ~heard, i) -> heard = heard | 1 << i; ends[i % LEDGERS] = log[i % LEDGERS] }
#define no_later(i) (has(heard, i) && size(ends[i % LEDGERS]) <= size(log[0])) << i
#define same_branch(i) (has(heard, i) && within(ends[i % LEDGERS], log[0])) << i
#define supporting (1 | no_later(1) | no_later(2) | no_later(3))
#define agreeing (1 | same_branch(1) | same_branch(2) | same_branch(3))

active proctype campaign() {
	byte heard, ends[LEDGERS];
end:
	do
	:: HEAR(1) :: HEAR(2) :: HEAR(3)
	:: d_step { !opened && has(promised, 0) && 2 * size(supporting) > LEDGERS && half_agree -> opened = log[0] | OPENING }
	od
}
