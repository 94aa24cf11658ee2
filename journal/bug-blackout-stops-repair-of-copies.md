# After a blackout, half of a volume's copies were never rebuilt

**Fixed.** On three sites, with a site and two more nodes lost, a restart of the others left repair waiting for the dead. The objects stayed readable.

- **How it showed:** the status said `repair-stuck`, and named the two nodes. It stayed so when the site came back on empty disks.
- **Found by:** a test of repair on real processes.
- **Cause:** after a restart no holder is verified. A swap then wanted more than half of the holders on their own disks, and 6 of 12 were left.
- **Fix:** the same as for [nine dead nodes](bug-nine-nodes-close-catalog.md): two holders on their own disks are enough, once the others are dead or in one site that is out. The cost is there too.
- **Test:** `TestCopiesHealAfterABlackoutWithASiteAndTwoNodesLost`.
