# The search for lost objects can have a live object erased

**Fixed.** In one run of `regrow bench faults --rate=50 --seed=8 --profile=local --rounds=0 --partial=2 --copies --merge`, three acknowledged write-once objects lost all their copies within a minute of
`regrow restore --lost-objects`. Other runs of that seed held.

- **Evidence:** all three were written while nodes were paused, and their records name a second or third attempt (stripe numbers 1 and 2). The two searches set aside 15 and 6 objects.
- **Cause:** the search finds only the failed attempt, which is readable. In a write-once bucket its release does not count, so it was set aside. But a reference's key is the blob and offset, which all attempts share.
  So that overwrote the live object's reference, and its stripe was erased.

## Three fixes

| fix | outcome |
|---|---|
| Ask beforehand whether a later attempt is alive. | It cured the run. But a commit could follow the question, the answer could be behind, and it saw only an upload's trace, not its parts. |
| Refuse in the commit any reference that keeps a stripe alive. | No race was left, but a tester found three losses. The worst was new: a forged record that named an attempt which was never made had the true one passed over in silence. |
| **Give what is set aside references and an upload id of its own.** | Chosen. It can displace nothing in any order, so safety needs no question. An object that gets its key back keeps the second fix's conditions. |

Whether to set an attempt aside is now only a matter of tidiness. The search reads the one that a record lists, and passes over the found one if the bytes are the same. In doubt it keeps both.

## Others of the kind

| fault | fix | test |
|---|---|---|
| A large upload's parts from before a recoding overwrote the live object's part keys. | Its own upload id. | `TestPartsThatHaveMovedAreSetAside...` |
| A small object's references led to the part keys of a larger attempt at its upload. | The same. | `TestALargeAttemptAtAnUpload...` |
| Mending an object that had been set aside wrote the plain references again. | It gets its own. | `mendaside_test.go` |
| Of a pack's references, only enough were read to find one object alive. If eight were set aside from a failed attempt, the committed one was erased. | They are read until each stripe in question is found alive. | `TestObjectsThatShareABlob...` |
| A large object takes several calls, so two searches could each take some of its rows. | A search ends any other in its group. | `TestTwoSearchesDoNotShare...` |
| Pruning could remove its first references and parts before its record was written. | They are written again afterwards. | `TestALargeObjectKeepsThe...` (two) |

`TestSeekingLostObjectsLeavesAWriteThatWasTriedTwiceAlone` lost 8 of 10 objects before, and none after. `TestAFoundAttemptAtAWriteTakesNothing...` has the commit before, during and after.

**Left, and [fixed later](bug-killed-search-leaves-object-without-parts.md):** if pruning strikes between two calls, and the search is then killed between the record and the second writing, that object lacks rows. The status names its stripes, and another search brings them back.
