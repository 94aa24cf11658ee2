# Solving all sites' equations together

**Problem.** In `local`, a site with three or more losses had its surviving parities ignored, so the planner refused losses that have full rank. Eleven losses in two sites could be fatal, although four
equations were unused. The rank of the generator matrix showed it.

| option | |
|---|---|
| Invert the whole stripe's matrix | Not built. It has 1,920 unknowns, and a dense program for 14 lost fragments would take about 900 multiplications for each byte read. The tests use its rank as their oracle. |
| Order the planes, as Clay's own decoder does | Not built. It works only while no pair of nodes has lost both sides, counting all sites, and two sites with six losses each nearly always have such a pair. |
| Let sites send sums across planes | Not built. A repair would send 3 fragments and not 23, but an order would need a weight for every part of every plane: 49 kB for each fragment wanted. The case is too rare for a new format. |
| **Guess the shortfall, and solve for the guess's error** | Built, in `code/joint.go`. The dense system has 64 unknowns for each fragment that the code across sites lacks, usually one to four. Its matrix comes from the real encoder. No stored or sent format changes. |

## What it gains

40 of 300 nodes die at random in each of two sites, with 5,115 volumes. Computed from 1,500 patterns for each pair of counts, with the real coefficients and Clay's planes.

| fragments that a volume loses, three or more in each site | 11 | 12 | 13 | 14 | 15 | chance that any volume is lost |
|---|---|---|---|---|---|---|
| refused before | 6% | 29% | 65% | 92% | all | 3.8% |
| refused now | 0 | 0 | 0 | 0.3% | all | 0.006% |

The design had 6% and 0.02%, from a model of one plane with random coefficients. We did not trace the difference.

## What it costs

`go test ./code -run - -bench JointSolve`, once, at a load average of 100.

| fragments lost | 12 | 15 | 18 |
|---|---|---|---|
| the rank | 1.1 ms | 0.8 ms | 2.7 ms |
| a plan | 11 ms | 12 ms | 24 ms |
| decoding a whole stripe, on one core | 1,040 MB/s | 810 | 450 |
| fragments between sites for one rebuilt | 23.7 | 22.7 | 23.1 |

A range may take in the whole stripe, which no reader had set memory aside for. Gateways now have a share for that, taken from the downloads': one stripe at a time by default.
Readers used to go round slow helpers whenever a plan existed. With more plans, that would have turned a range of 64 kB into 60 MB, so a joint plan is marked, and is used only for helpers that are down.

## Margins

The margin's sign now comes from the rank, so -1 means exactly that a stripe cannot be decoded. Above 0 it still goes by counts, and so is often too low: losses of 7 and 3 have a margin of 0, and nearly always survive four more.
To be sure of one more takes about 15 to 35 ranks, and of two several hundred, at a millisecond each, for every volume at every change. We did not try it. The error is on the safe side: repair hurries when it need not.
