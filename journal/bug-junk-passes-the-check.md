# Junk with a manifest of its own passes the check

**Open.** A node that has been taken over can store junk with a manifest to match: on its own disk, and on neighbours whose fragments it is given to rebuild. The scrub and `regrow check --read` count that as sound, so the object has less margin than the status says. It stays within one site.

- **Found by:** [reading the admitted limits](security-limits.md).
- **Cause:** a holder tests its bytes against its own manifest. Manifests are compared with each other only after a read has failed.
- **What clients see:** the right bytes, since gateways check each block's MAC. But what 0.1.0 stored has none. By reading, a range of that can be wrong if a site is out and the junk is on several nodes of another.
- **Fix to try:** have each holder answer a check with a hash of its manifest, and hand any that differ to the code that settles disputes after a read. That adds bytes for every fragment to a call between sites, so each site should answer with one hash where its nodes agree.
- **Until then:** after a node is stolen, replace it. Junk on its neighbours goes only when a read meets it.
- **Test:** `TestACheckThatReadsFindsJunkWithItsOwnManifest` in test/sim/security, marked as expected to fail.
