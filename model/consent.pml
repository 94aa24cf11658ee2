/*
 * A takeover needs consent: Agree and Seizes in internal/cluster/volume/takeover.go. README.md says what is checked.
 *
 * A volume lies on the first three of five sites. The healer of the last is stolen, and takes any step that the members allow.
 * Honest sites want a share to go only to an honest site, but may pause for any time before they say so.
 */

#define SITES 5
#define THIEF 4
#define member(site) (members >> (site) & 1)

byte members = 7, epoch = 1, seals = SEALS;
byte intent, taker, donor;
bit agreed;

inline forget() { intent = 0; taker = 0; donor = 0; agreed = 0 }

inline take(from) {
	d_step {
		seals && !member(site) && member(from) && (!intent || taker == site) ->
		seals--; epoch++; intent = epoch; taker = site; donor = from;
#ifdef WITHOUT_FRESH_INTENT
		agreed = site == THIEF
#else
		agreed = 0
#endif
	}
}

#ifdef WITHOUT_CONSENT
#define MAY_SWAP true
#else
#define MAY_SWAP agreed
#endif

#ifdef WITHOUT_HOLDERS_CONSENT
#define MAY_AGREE true
#else
#define MAY_AGREE member(site)
#endif

#ifdef WITHOUT_NAMED_CONSENT
#define MEANT intent
#else
#define MEANT (intent == approved)
#endif

active [SITES] proctype healer() {
	byte site = _pid, approved;
end:
	do
	:: take(0)
	:: take(1)
	:: take(3)
	:: d_step { intent -> epoch++; forget() } /* anyone may call it off */
	:: d_step { intent && (site == THIEF || member(site) && taker != THIEF) -> approved = intent }
	:: d_step { approved && MEANT && MAY_AGREE -> agreed = 1; approved = 0 }
	:: d_step {
		intent && taker == site && MAY_SWAP ->
		epoch++; members = members & ~(1 << donor) | 1 << site; forget();
		assert(site != THIEF)
	}
	od
}
