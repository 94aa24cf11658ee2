# Clients that keep sending the same part starve each other

**Open.** A few of them get 503 from a sound cluster. Nothing is lost, and 0.2.0 does the same.

- **How it showed:** Twelve clients sent one part of one upload for 15 s. Of 100 requests, 4 got 503, and the slowest took 14 s. With 0.2.0 it was 4 of 132.
- **Found by:** a script on real processes.
- **Cause:** `PutPart` replaces only the part that it has seen, so that [a late one undoes no later one](bug-late-part-replaces-a-later-one.md). One rival wins each race, and a loser has no advantage in the next.
- **What a fix needs:** rounds for each part, as a hot key has, in which a part may overtake those that began with it. That changes the comparison which stops late parts. No fix was tried.
- **Test:** `TestAPartIsNotStarvedByOthersOfItsNumber` in internal/meta/catalog is marked.
