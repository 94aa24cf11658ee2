# Reads that waited for their tags hid the start of an overload

**Fixed.** At the start of a surge of ranges, a gateway could take over a second to see that it was overloaded, and the reads that it had let in until then were slow. No release had this.

- **How it showed:** once [reads checked tags](bug-hostile-node-wrong-bytes.md), `TestReadsThatAreLetInDuringASurgeOnFewHotDisksAreQuick` failed 4 to 13% of its runs, with a p99 of up to 1.4 s.
- **Found by:** repeating that test. The causes come from a trace of each gate, every 100 ms.
- **Cause:** the gate learns of overload from requests that finish late. Four things kept them from finishing.
  1. A table of tags is read once for all who wait for it, but that read ended with the request that began it. In overload that request is usually given up.
  2. The read of tags did not know that the disks were crowded, and went round its late one to twelve others. Most tables then took 2.2 to 2.5 s.
  3. A read whose blocks had come late was not heard of until its tags came too, and then hundreds ended at once.
  4. The disks counted as crowded only at the gate's limit. While only cache hits finish, the limit stays ahead of the pile, so reads went round for up to 400 ms, and added to the backlog.
- **Fix:** the read of tags lasts while anyone waits for it, up to the limit for a stripe, and asks the gate as any read does. A late read counts when it has its blocks. The disks count as crowded from the gate's floor.
  In 144 gates, overload was then seen after 0.37 to 0.82 s. Without the last of these changes, and with reads counted that were on time too, it took up to 1.16 s in 90.
- **Test:** `TestAReadOfTagsLastsWhileAnyoneWaitsForIt` and `TestReadsThatWaitForTagsHideNoOverloadAndAddNoWork` in internal/gateway/object, and `TestQuickRequestsDoNotHideThatMostDisksHaveALine` in internal/gateway/admission. The cluster's test is unchanged.
- **Cost:** a gateway that is past its floor, with two or more reads waiting for most disks, waits for a late disk even if it is not overloaded.
- **Tried to break it:** a second engineer read the first change, and found that the shared read had no limit in time.
- **Failed attempts:** the first change alone left 1 failure in 52 runs. The second alone hardly moved the time at which overload is seen.
