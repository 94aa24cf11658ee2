# Settings that kept arriving starved a bucket's other changes

**Fixed.** A PUT got 503 from a sound cluster. It took two fixes, and the second changed the first's figures.

- **How it showed:** Beside 32 clients that enabled versioning again and again, a PUT failed after 11 and 12 s, in two runs. 0.2.0 took 0.2 s.
- **Found by:** looking for [the abort's starvation](bug-parts-starve-an-abort.md) elsewhere, on real processes.
- **Cause:** [Every setting writes](bug-late-suspend.md) the bucket's record and its copies, and every other change compares one of those.
- **Fix:** A change of the bucket that loses once, or of a key that loses twice, opens a round of a second. New settings wait for its end, for 2 s at most (`meta/catalog/bucket_round.go`). No comparison has changed.
- **Test:** `TestSettingsThatKeepArrivingStarveNoChange` in internal/meta/catalog, for a PUT, CORS rules, `bucket public` and DeleteBucket.
- **How it was attacked:** On real processes, beside 4, 16 and 32 such clients, a PUT took up to 0.6 s and new rules 1.7 s. No setting failed.
- **Cost:** A setting makes one local read in each group. Settings that race each other take about a second each.

## Settings that differ

- **How it showed:** Beside 22 clients that set versioning at random and 10 that put CORS rules, 10 of 50 PUTs got 503 after 9 to 12 s. Sites were 60 ms apart. With 0.2.0, one or none of about 150 failed.
- **Found by:** attacking the first fix on real processes.
- **Cause:** A setting that loses prolongs the round. Settings that differ race for over a second, so new ones gave up waiting, each at its own time, and lost in their turn. From then on the round never ended, and it gave no change any quiet time.
- **Fix:** A new setting waits for up to 5 s, which do not count against its own limit. It goes as soon as the round that it found has ended, even if the next has opened. So settings race in batches, with a pause after each. A round now lasts 2 s. Again no comparison has changed.
- **Test:** `TestANewSettingWaitsForThoseThatRaceEachOther` in internal/meta/catalog.
- **Failed attempts:** A wait of 2.5 s still failed 5 of 118 PUTs. A round of 1 s was enough at 4, 60 and 100 ms between sites, but at 150 ms it failed 5 of 61. A wait of 10 s was not clearly better than 5 s.
- **How it was attacked:** On real processes, for 30 s each, on a crowded machine. Four clients wrote one key, and two wrote a key each. The scripts of [late settings](bug-late-suspend.md) and [late PUTs](bug-late-put-after-erase.md) still hold.

  | program | between sites | clients that set | PUTs that failed | slowest PUT | settings that failed |
  |---|---|---|---|---|---|
  | fixed | 60 ms | 16 | 0 of 212 | 3.3 s | 0 of 160 |
  | fixed | 60 ms | 32 | 0 of 212 | 3.4 s | 0 of 288 |
  | fixed | 60 ms | 120 | 0 of 190 | 4.1 s | 0 of 1,200 |
  | fixed, three runs | 150 ms | 32 | 0 of 258 | 13.3 s | 0 of 640 |
  | 0.2.0 | 60 ms | 32 | 0 of 137 | 8.7 s | 9 of 874 |
  | 0.2.0 | 150 ms | 32 | 2 of 88 | 10.2 s | 18 of 345 |

- **Cost:** After a lost race, the bucket's next setting waits for up to 2 s. Under this load a setting takes 3.5 s at the median, where 0.2.0 took 0.7 s for versioning and 3.8 s for rules.
- **Its limit:** A race of over 3 s outlasts the wait. At 150 ms it comes near that, so sites that are much further apart can [starve a hot key](bug-far-settings-starve-a-hot-key.md) under this load, as they do with 0.2.0.
