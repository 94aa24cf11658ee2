# In a surge, the tags of a popular object might never be read

**Fixed.** In about one surge of reads in twenty, a gateway served half as many as usual, some of them after 1.5 s.

- **How it showed:** `TestReadsThatAreLetInDuringASurgeOnFewHotDisksAreQuick` failed now and then, with 264 to 289 reads a second where most runs had 440 to 640. The disks were as busy as ever.
- **Cause:** the [tags](bug-hostile-node-wrong-bytes.md) of an extent are read once for all who need them, but that read ended with the request that began it. In overload that one is usually given up. So the read began again and again, and those who had waited twice each read the tags for themselves.
- **Fix:** the read goes on while anyone waits for it, and ends when nobody does (object/tables.go). In 52 runs the surge then served 542 to 709 reads a second.
- **Test:** `TestAReadOfTagsLastsWhileAnyoneWaitsForIt` in internal/gateway/object/vouch_test.go.
- **Cost:** none.
