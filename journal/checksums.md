# Checking a range end to end

**Problem.** No byte may reach a client unverified. A node's block checksums cover its disk, and TLS covers the wire. Neither
covers a helper that computes wrongly, a piece of the wrong stripe, or a bug in a plan, and a degraded read passes through
all three. Write-time digests cover whole fragments, but most reads are ranges.

The options were compared by arithmetic, for a 60 MB image and a 64 KiB range:

| where the checksums of data blocks live | costs | a 64 KiB range fetches |
|---|---|---|
| the catalog, one for each 64 KiB | 3.7 kB an object, ten times its record | 128 KiB, the whole allowance of twice its size |
| every fragment's manifest, one for each 16 KiB | 0.75% of storage, and a second fetch | 80 KiB and 4 kB |
| **in the data, before coding** | 0.025% | 80 KiB |

In the data, they are coded and repaired with everything else, and arrive with any range however it was decoded. Each is seeded
with the stripe's id and the block's offset, so a right block of another stripe fails too. The seed goes through a hash because
a CRC is linear: otherwise some sums of good blocks would pass. The cost is one move of the bytes on a read, to close the gaps.

A checksum does not stop a forger, so blocks now have [tags](bug-hostile-node-wrong-bytes.md) as well.

The object's name is stored the same way, once, and not in 48 manifests.

## Digests

A manifest has a digest for each of 48 positions, and every fragment carries it. With 32-byte BLAKE3 that is 1.5 kB, beside
550 bytes of data for a 16 kB object. We use 8 bytes of XXH3. The digests are there for rot and bugs, which miss once in 2^64.
A strong hash would not stop a hostile node, while it supplied the manifest as well. Now that other holders confirm a manifest, it has [proofs](bug-junk-matches-digest.md) too.

The writing gateway computes every site's parities only to digest them, and sends just the share. The receiving gateway
computes them again, and each node checks its fragment before it takes it. That is some wasted arithmetic, but a wrong
parity cannot be acknowledged, and an erased site can be checked from any other.
