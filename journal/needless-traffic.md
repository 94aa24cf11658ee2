# Four ways in which repair paid for links, or seemed to

Figures are measured in virtual time unless marked.

## A peer's garbage made whole slots look empty

A restarted node with under half of the fullest holder's bytes had its slot rebuilt elsewhere, unlisted. A holder that had missed deletes made all its peers look so.

| option (on paper) | verdict |
|---|---|
| Take the median for the size | It fails when most have the garbage, and collapses while most of a site is being filled in place. |
| Remember each slot's size from before the restart | A site's restart includes its healers. |
| Move a slot only if it has nothing at all | Chosen. Any other is compared, and mended in place, which sends no more between sites. |

The price is that an old copy of a disk is caught up by that one disk, and not by the whole site. So is a slot that took a write just after its disk was emptied.
Until the comparison ends, the status still overstates what is left. With a rack paused over the deletion of 70% of 1 GB, and the other nodes then restarted, two runs
rebuilt 5 and 2 MB before, and one run nothing after. None of those crossed a link. In `healer/core/testdata/a_peer_has_garbage.txt` the old core
rebuilt two slots of three from other sites.

## A helper lacked a stripe while another was absent

Seeds 1083280549 and 967636314 of the simulator. The healer does without an absent helper if that is free. When a second helper then lacked the stripe, the worker
paid for doing without both, since it could not tell the absent from the dead. Now it is told, and puts the stripe off unless its margin is thin.

## The optimum did not count rot

Repair had sent 0.14 for each byte beside an optimum of 0.027, with rotten, slow and paused helpers. We did not have that run, and made our own.
Both figures were wrong. `go test ./test -v -run TestRepairThatMeetsRot`, for each byte rebuilt:

| in one site, beside a paused helper | sent before | optimum before | sent now | optimum now |
|---|---|---|---|---|
| one node destroyed, one rotten | 0.57 | 0 | 0 | 0 |
| two destroyed, two rotten | 0.64 | 0 | 0.56 | 0.28 |

The first row is the fault above. In the second, a stripe with rot has really lost three fragments, and the yardsticks saw two. They now count what the
helpers were found to lack, and what is dead. A repair is charged the bound for all the stripe's losses, less the bound for those that it leaves, so the parts add up to the whole.
The rest, a factor of two, is the code's: `local` sends three fragments for a third loss, and the bound is 1.5.

Faults in other sites are a third cause, which stays. With two nodes dead and two or three paused in every site, stripes lack nine to twelve fragments. Their margin is
below 2, so repair does not wait: it sent 1.9 to 2.9 for each byte, with an optimum of 0. That is the price of the margin, and we keep it out of the yardsticks so that it shows.

## One stale poll made a repair urgent

`TestPiecesInHandAreKeptOverARestartOfTheTarget` failed twice in about 360 runs on a starved machine (real time), with 10,030 and 13,039 bytes for a fragment of 3,009.
Neither log had a silent gateway. The guess in [changed-tests.md](changed-tests.md) was a poll that is older than the gateway's first contact with a site. Forcing such a poll
gave the same 10,030 bytes. The site counted as absent, which with one dead node leaves a margin of 1, so repair did without it at once. The test then waited for a third site's pieces until the first two had expired.

Asking the gateways again before each seal had been the cure, unproven, and the core has no such step. Now a site counts as absent only once it has been missed for 2.5 s,
which is what a node has to answer. A site that is really gone delays an urgent repair by that long. `TestOnePollThatMissesASitePaysForNoLink` forces the poll.
