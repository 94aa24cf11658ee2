# The forced races run in virtual time

## The problem

CI refused 656f8f6f for one test, `TestPackedPartsAndSmallObjectsGiveExactBytes/local_with_a_cache`. Its process holds three sites, a proxy before each process, and the race detector, and it shared 19 cores with all other unit tests.
The log shows each gateway calling each other site late, and then one gateway missing its probes. A cluster of three sites refuses writes while a site is out, so the refusal was right, and the test's premise was wrong: that nothing happens unless the test asks for it.

## The options

| option | why not |
|---|---|
| Longer limits for probes in these tests | It needs a switch in the product, and several races depend on the real limits. |
| Write again after a refusal | That is a retry, and would hide a refusal that is wrong. |
| Cores of their own | It lengthens the suite, and only makes the failure rarer. |
| **A `testing/synctest` bubble, with the simulations' network and etcd** | Built. |

No limit, load or assertion changed. They keep the race detector and Go's ordinary scheduler, so they do not replay. They no longer meet a real etcd or real sockets, which the labs and `internal/meta` do.
The two planted bugs that these tests must catch are still caught. A pass takes 75 s of processor time, and 550 s under the detector.

## What it found

`TestAMalformedListStopsNoRepair` failed once in four passes. A site had two helpers left, and one listed a stripe with a wrong length. That is a tie, which the other sites should break. But they list only if their slots' summaries are unknown to the asker, and the liar's summary was true.
So the order of a map decided, and chose the liar eight times running. The healer then blamed the target. On real sockets the liar's answer had come last, which favoured the truth.
A page on which lengths disagree now vouches for no summary, so the other sites compare their digests and vote. That costs nothing unless a node lies. Twelve passes in a row then had no failure.
