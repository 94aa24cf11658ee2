# A GET had one version's headers and another's bytes

**Fixed.** A GET or a copy could give the null version's id and ETag with the bytes of a version that had just been erased.

- **How it showed:** At a site whose ledger was 200 ms slow, 66 of 1,361 reads were mixed while a mistake was undone.
- **Found by:** testing S3 clients on real processes.
- **Cause:** A read fetches ahead by a guess, and kept those bytes if the lookup found the same revision. But a key's first versioned write moves the null version in the same transaction, so two records share a revision.
- **Fix:** `SameRecord` compares the id too. Reads compare versions in no other way.
- **Tests:** `TestAVersionIsNotTakenForTheOneThatWasWrittenWithIt` in internal/meta/catalog.
- **Cost:** None.
- **How it was attacked:** it was [read and tried with the other fixes of versions](attacks-on-0-2-1.md#on-the-fixes).
