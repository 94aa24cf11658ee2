# Read-only disks in one site stopped writes in every site

**Fixed.** When read-only disks left one site fewer writable nodes than a volume is wide, every coded PUT in every site got 507, and the status called the archive full.

- **Found by:** A tester of the core, on real processes, with 5 of a site's 16 disks read-only. With the same nodes killed, writes went on.
- **Cause:** A broken disk was passed on as a full one. Its site then still counted as one of the four, and a full site refuses writes for all.
- **Fix:** A site's view now tells the two apart. A broken node is read from, but does not count towards its site's width, so writes go to three sites and are recoded later.
  If that leaves fewer than three, coded writes get 503 with the true reason. Copies go on only if they still fit in every site that answers.
- **Test:** `TestReadOnlyDisksInOneSiteStopNoWrites` in test/disks_test.go, and four new cases of `TestWhereWritesGo` in internal/cluster/placement.
- **Cost:** The view lists a broken node as [spent](bug-full-site-fails-deletes.md) and in maintenance, which 0.1.0 understands well enough to do the same.
- **Tried to break it:** A second engineer, who wrote none of it, made 3 and all of a site's 8 disks read-only on real processes, also with its healers dead, another site cut off, and 3 disks read-only there too.
  Writes went on whenever three sites were sound, and deletes always.
