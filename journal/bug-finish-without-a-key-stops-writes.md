# `upgrade finish` raised the format with no key, and all writes stopped

**Fixed.** If the gateways of two sites could not write to their folders, or the operator could not write to `pki`, every PUT then got 503. In the first case the command exited with 0.

- **Found by:** a tester (a model), on real processes. It showed in 2 of 2 runs of each kind.
- **Cause:** The command dropped the result of its first sync of the key ring, and raising the format checked only versions.
- **Fix:** Only [`regrow migrate`](one-format.md) takes a cluster to format 3 now. For a stopped one it stores the key before the topology. For one of 0.1, whose gateways run, it refuses until three sites have the key on disk, and names the gateways that lack it.
- **Tests:** `TestAStoppedClusterOfAnOldFormatIsMigratedByOneCommand` and `TestAnOperatorMovesTheCatalogToLedgers` in test/lab/release.
- **Cost:** none.
