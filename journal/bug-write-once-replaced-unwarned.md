# A write-once key could be pointed at other bytes with no warning

**Fixed.** The certificate of a gateway, a member or an operator could give a write-once key another record. The true stripes were kept for the grace period and `status --json` named the key, but no problem was listed.

- **Found by:** [reading the admitted limits](security-limits.md).
- **Cause:** the status took every doomed stripe whose key was stored elsewhere for a second attempt, a lost race or a recoded original.
- **Fix:** such a stripe is silent only if its key still has the same bytes. The gateway reads both, and compares their SHA-256.

| option (on paper) | |
|---|---|
| Believe the verdict on a lost race, the record's MD5, or the origin in a copy's label | A gateway's certificate can write all three. |
| Warn if the stripe lay long on the nodes before it was released | Recoded originals do too, and a thief may strike at once. |
| Have each site remember which stripes it saw referenced | State for every stripe, and recoded originals were referenced too. |
| Compare a few blocks | Misses the change of one byte. |
| **Compare all the bytes** | Taken. It needs no new state. A lost race with other bytes now warns, since nothing tells it from a theft. |

Equal bytes turned out not to be enough. A thief could point the key at a true copy, wait until the original is gone, and then release the copy. That would be silent if the copy's manifests named
an ordinary bucket, or its label did not end an object. So the copy's labels and manifests are checked too.

At first every difference raised `erasing-write-once`, and a part was looked for only in the part of its number. A review showed that an aborted upload which was sent again whole then told the operator to replace
the certificates, for a week. So a part is also looked for where its size puts it, and a mere difference has its own kind, `conflicting-write-once`. It cannot be dismissed, since the thief could do that too.

Recoding can leave terabytes of such garbage, and a status has 2.5 s. So the comparisons run in the background, at 1 MiB/s, and only for the stripes that a status has sampled.

Two more gaps showed on the way. A trace that its object still used did not count as in use. And of a pack of parts over 2 MiB only the first label was read.
A third, in which the key is absent, [is open](bug-write-once-pieces-unwarned.md).

- **Tests:** `TestAWriteOnceKeyThatIsPointedAtOtherBytesRaisesAWarning` and its neighbour in test/sim/security, and `TestWriteOnceGarbageIsSilentOnlyIfItsKeyHasAProtectedCopy` in internal/check.
