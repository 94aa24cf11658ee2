# Bounds on what a verdict may do

On saturated processors sound disks were called weak and emptied, 62 MB in 90 s with no client, and up to half of a site could be called slow. Going round a node takes ten calls for one, so each false verdict made the next more likely. [The runs](saturated-processors.md) show that.

The rule that should replace today's separate budgets is: *of a peer that answers, a verdict may choose among plans of equal cost, and anything dearer is paid from one budget.* These two bounds come first, since they need no budget.

| bound | before | now |
|---|---|---|
| Slow or weak nodes of a site | Up to half, by the median: 20 of 40 were slow, and of 21 none. Blame could make it all. | A sixth, and at least three. Slow goes before weak, and the longer delay first. |
| A drain of a weak disk | Began once the site was calm, on a verdict of one poll, so a wandering false alarm never stopped. | Needs a verdict that has held for four times `dead_after` without a break, which is an hour. |

**Why a sixth, and not a tenth.** A rack behind a bad switch is an ordinary fault, and the example cluster's rack is 13% of its site. A tenth would leave a quarter of that rack to be waited for.

**Cost.** With more than a sixth of a site truly slow, reads of the others go round only as hedges, and writes wait for them. A truly weak disk sets the pace of any rack's repair for an hour longer, and a new leader begins that hour again. Neither was timed.

**Tests:** `TestOnlyTheWorstFewOfAGroupAreSlow`, `TestAVerdictHasLastedOnlySinceItsLastBreak` and `TestADiskThatWasLatelyWellIsNotDrained`.

[The budget itself](budget-for-going-round.md) came later.

**Why three, and not two.** With two, a site of five whose gateway could not reach three nodes kept opening volumes on the third. Writes then paused for 11 s on most seeds, against 5 to 7 s (virtual time). With three, the pauses are those of 0.3.0 on eight seeds of eight. Two of those take 12.6 s, where the test allows 12 s, as they do in 0.3.0.
