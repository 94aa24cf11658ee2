# Junk with a manifest of its own passed the check

**Fixed.** A node that has been taken over can store junk with a manifest to match: on its own disk, and on neighbours whose fragments it is given to rebuild. `regrow check --read` counted that as sound, so after a theft nothing but a client's read could find it.

- **Found by:** [reading the admitted limits](security-limits.md).
- **Cause:** a holder tested its bytes against its own manifest, and only by the digest, which a forger can match. Manifests were compared only after a read had failed.
- **Fix:** a holder also tests its proof, and answers with a 12-byte hash of its manifest. Its gateway sends one hash for the nodes that agree. The command counts the votes by the rule of a dispute: more than half of all positions, and each site speaks only for its own.
  Losers count as missing. The command then holds a dispute, which votes again on the manifests themselves, and a node discards only bytes that fail the winner.
- **Cost:** 42 bytes of CBOR for a stripe from each site, and a SHA-256 of each fragment that is read, whose time was not measured. The manifest was read from the disk already.
- **Tests:** `TestACheckThatReadsFindsJunkWithItsOwnManifest` and its neighbours in test/sim/security, and `TestACheckThatReadsComparesTheManifests` in internal/check.

These options were judged by reading, and not built:

| option | why not |
|---|---|
| Compare in the background check too | A manifest lies with its fragment and not in the index, so each lookup would become a disk read: about 100 a second on every node. That check also asks only its own site, which may agree on junk. |
| Compare within each site only | A worker can spoil every fragment of its site. |
| Let the most common manifest win | With other sites silent, one site would decide. Without a majority the object is listed as unreachable: not sound, and not known to be lost. |
| Hand the stripes to a gateway's queue of disputes | It needs a new call, and the queue drops what exceeds 1,024. |
| Have a node discard what fails its own proof | Whole copies share one proof, which no node tests at the write. One wrong bit there would have a check erase every copy. |
| Discard every fragment whose manifest loses | Right bytes under a wrong manifest may be needed to decode. |

What remains is listed in [docs/security.md](../docs/security.md#forged-bytes). Above all, write-once junk is reported but stays, since a gateway can forge a vote.
