# Clients that keep sending the same part starve each other

**Fixed.** A few of them got 503 from a sound cluster. Nothing was lost, and 0.2.0 does the same.

- **How it showed:** Twelve clients sent one part of one upload for 15 s. Of 100 requests, 4 got 503, and the slowest took 14 s. With 0.2.0 it was 4 of 132.
- **Found by:** a script on real processes.
- **Cause:** `PutPart` replaces only the part that it has seen, so that [a late one undoes no later one](bug-late-part-replaces-a-later-one.md). One rival wins each race, and a loser has no advantage in the next.
- **Fix:** Each part has rounds, as a hot key has, with the same code. A try that follows a lost race may overtake the parts that began before its round, and any later part ends that round. A part of 0.2.1 ends none, so this waits for format 3.
- **Not chosen:** To refuse the rivals for a while, as an upload that is being ended does, would only give the 503 to others.
- **Tests:** part_test.go in internal/catalog. The marked test ran each rival to its end inside the slow part's call, so only refusing them could pass it. It is now two tests, of rivals that began earlier and later, as for keys. Each allows two tries, where it allowed ten.
- **Cost:** One more row is read and compared for each part. A part that is sent again just after such a race may wait half a second.
