# Between far sites, settings that differ can still starve PUTs

**Open.** A sound cluster answers 503 after 10 to 13 s. Nothing is lost.

- **How it showed:** sites were 150 ms apart, on a crowded machine. Beside 32 clients that changed one bucket's settings, and a loop of `regrow bucket public` and `private`, 11 of 217 PUTs failed. Without that loop, none of 163 did.
- **Found by:** an attack on [the fix for settings that differ](bug-settings-starve-changes.md), on real processes.
- **Cause:** a race of settings that outlasts the next ones' wait keeps the bucket's round open, so other changes get no turn.
- **Failed attempt:** `Publish` waited for the round as other settings do. Then 8 of 423 PUTs failed, in three of six runs, so that was taken back.
- **What a fix needs:** a queue for a bucket's changes, or settings that do not touch the record which every change compares.
- **Test:** `TestSettingsThatDifferStarveNoPutBetweenFarSites` in `test/sim/s3` is marked. Its sites are 300 ms apart, which needs no `bucket public`. It passes without the settings.
