# A restore left a whole write for half of its copy

**Fixed.** If a recoder had died in the middle of a copy, a restore pointed the record at that copy, and the whole original was then erased.

- **How it showed:** it was suspected from reading. A second engineer, who wrote none of the fix, reproduced it for a coded object and for a small one.
- **Cause:** any recoded copy that could be decoded took the place of its original.
- **Fix:** a copy does so only if it lacks no more fragments than the original, and in a sound group only if the original cannot be read. Otherwise it is released.
- **Test:** `TestARestoreKeepsAWholeWriteOverAHalfWrittenCopy` in test/evidence_test.go.
- **Cost:** four more bytes of memory for each stripe of a group.
- **Tried to break it:** a second engineer, who wrote none of it, read the fix with the original half freed, a site silent, shared stripes and a sound group, and found nothing.
