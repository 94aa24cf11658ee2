# A new table of the index was read back from the disk

**Fixed.** A race made a node read back a table that it had just written. That cost a few seeks, and failed a test now and then.

- **How it showed:** `TestTheIndexIsStreamedIntoMemoryAsFarAsItFits` failed with "bytes of new tables were read back" in 3 of 20 runs under the race detector. It has since passed 60 of 60.
- **Cause:** a table is kept in memory a moment before Pebble lists it. If the list was consulted in between, the table was forgotten.
- **Fix:** a new table is kept until it has been seen in the list, or is removed.
- **Test:** `TestANewTableStaysInMemoryUntilTheIndexListsIt` in internal/node/store/resident_test.go, which forces the order.
- **Cost:** none.
- **Tried to break it:** A second engineer, who wrote none of it, ran the package under the race detector on a heavily loaded machine, and it passed.
