/*
 * Repair swaps holders of the log's end: internal/healer/core/witnesses.go, internal/healer/log.go and the doubts of
 * internal/stripeio/census. README.md says what is checked.
 *
 * One volume has three positions, which are bits. Each is a site, and one site repairs at a time.
 */

#define size(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1))
#define ALL 7

byte up = ALL, verified = ALL;
byte has = ALL;        /* the holders that have the last acknowledged segment */
byte unfilled;         /* on new disks */
byte unproven, heirs;  /* in the map */
byte sealed;           /* the site that is repairing */
bit restarted;         /* its holder has, since it listed */
bit end_here = 1;      /* or else a later segment is in another volume, and a loss in this one is a gap */
bit serving = 1;       /* the ledgers */
bit stepped = 1;       /* the volume's epoch has changed since the prover looked */
byte old, erased;

#define own (up & ~unfilled)
#ifdef WITHOUT_HEIRS
#define witnesses own
#else
#define witnesses (own & ~heirs)
#endif

#ifdef WITHOUT_VERIFIED_WITNESS
#define BLIND (size(witnesses) < 2)
#else
#define BLIND (size(witnesses) < 2 || !(witnesses & verified & ~unproven) && up != ALL)
#endif

#define boot(p) verified = verified & ~p; restarted = restarted || sealed == p
#define lose(p) has = (end_here -> has & ~p : has)
#define RESTART(p) d_step { boot(p) }
#define GO_BACK(p) d_step { old < OLD -> old++; boot(p); lose(p) }
#define ERASE(p) d_step { erased < ERASED -> erased++; boot(p); lose(p); unfilled = unfilled | p }
#define store_later_end() end_here = 0; has = ALL

active proctype cluster() {
end:
	do
	:: RESTART(1) :: GO_BACK(1) :: RESTART(2) :: GO_BACK(2) :: ERASE(2)
	:: d_step { up = up ^ 4; boot(4) } /* the third is switched off, or on */
	:: d_step { serving && up == ALL && !sealed -> has = ALL; end_here = 1 }
	:: d_step { serving -> serving = 0 } /* they lose their disks */
	/* Empty ledgers open by themselves, or on an operator's word. That word is wrong if two disks are old. */
	:: d_step { !serving && witnesses == ALL -> assert(has); serving = 1 }
	:: d_step { !serving && OLD < 2 && size(witnesses) >= 2 -> assert(has & up); serving = 1 }
	od
}

/* A site fills its holder from the lists, or gives the position to a new node if that holder is down. */
active proctype repair() {
	byte p;
	bit found, blind, heir, moves;
end:
	do
	:: atomic {
		if :: !(verified & 1) -> p = 1 :: !(verified & 2) -> p = 2 :: !(verified & 4) -> p = 4 fi;
		sealed = p; stepped = 1;
		found = (has & up) != 0; blind = BLIND; moves = !(up & p); heir = !(witnesses & p)
	}
	if
	:: !blind
	:: d_step { blind && serving -> store_later_end(); blind = 0 }
#ifndef WITHOUT_RECORD
	:: blind && serving /* they cannot */
#else
	:: d_step { blind && serving -> blind = 0 }
#endif
	:: goto give_up
	fi;
	d_step {
		if
		:: moves || !restarted ->
			up = up | p; verified = verified | p; unfilled = unfilled & ~p;
			has = (found || !end_here -> has | p : (moves -> has & ~p : has));
			unproven = (blind -> unproven | p : unproven); heirs = (blind && heir -> heirs | p : heirs)
		:: else
		fi
	}
give_up:
	atomic { sealed = 0; p = 0; restarted = 0; stepped = 1; found = 0; blind = 0; heir = 0; moves = 0 }
	od
}

active proctype prover() {
end:
	do
	:: d_step { unproven -> stepped = 0 };
#ifndef WITHOUT_LATER_END
		if :: d_step { serving -> store_later_end() } :: goto end fi;
#endif
		if
#ifdef WITHOUT_SAME_EPOCH
		:: d_step { unproven = 0; heirs = 0 }
#else
		:: d_step { !stepped -> unproven = 0; heirs = 0 }
#endif
		:: skip
		fi;
		stepped = 1
	od
}
