# A search took a copy of a copy for another object

**Fixed.** A lost write-once object that had been packed on three sites and moved to four got its key back, and was set aside as well. Nothing was lost.

- **Found by** a simulation of [a lead](attacks-on-0-2-1.md). In an ordinary bucket it came back once, with or without its reference. Backups from before and after the packing gave all 81 objects.
- **Cause:** a copy's label names the write that it was made from, and the search took that for the client's.
- **Fix:** it follows the origins back through the copies that it has found.
- **Tests:** those in test/sim/pack/widened_test.go, and `TestWhichObjectsSomeWritesMake`.
- **Cost:** none.
