# Repair of small coded objects passed promise 5

**Fixed.** With `copies_up_to` lowered, the repair of coded objects of under about 100 kB sent more between sites than promise 5 allows: 1.4 for each byte at 10 kB, against 1.07.

- **How it showed:** With `mbr` and one dead node, the link meter gave 1.04 for objects of 132 kB, 1.29 at 20 kB and about 1.4 at 10 kB. `status` showed 1.001, since it counts only the answers.
- **Cause:** Each question named every stripe, in about 28 bytes, to each of three sites. A fragment of a 10 kB object has a few hundred bytes, and the promise leaves 7% of that for everything else.
- **Fix:** A gateway names small stripes by their places in the volume's list, which the other site has too: a span of time, a bit for each entry that is skipped, and the batch's tag (relay/brief.go).
  If the lists differ it fetches three bytes for each entry of the other's, and picks again. If that fails too it names them in full.
  For 2,567 fragments of 486 kB, all questions to other sites now took 11 kB, and 3 kB of that grows with the stripes.
- **Test:** `TestRepairOfSmallCodedObjectsKeepsPromise5` in test/small_repair_test.go. `TestTheCallsOfARepairOfSmallObjectsKeepPromise5` in test/races/small_test.go gives 1.465 without the fix, 1.013 with it, and 1.034 if a site's list differs.
  Beside it is `TestSmallStripesAreNamedInFullToAGatewayOfAnEarlierRelease`, and there is `TestBriefNamesGiveTheSameStripesWhateverTheListsAre` in internal/gateway/relay.
- **Cost:** Two new calls between gateways, `brief-sum` and `hints`. 0.1.0 refuses them, and is then asked as before. For each such question both gateways have four of their nodes list the span.
- **Tried to break it:** A second engineer, who wrote none of it, read it, and found that the first replacement of the test counted only chosen calls, and so was less strict. The test on the link meter is back.
- **What no fix can reach:** The sites must agree on which stripes there are, which takes about a byte for each, or ten while their lists differ. And a site that has no fragment of a stripe left must be sent its
  manifest, of about 830 bytes, or it could not check what it rebuilds. Neither shrinks with the object, so some size is always too small. By arithmetic that is about 1 kB, 4 kB and 40 kB, and the README says so.

Changed test: it takes the difference of two repairs on the link meter, so that what each volume costs drops out. It did not: the first repair opens new volumes, the second was of another node, in another site,
and the estimate for status calls was too low, since they grow with each repair. With the fix that first form, of 500 and 1,500 objects, still gives 1.2 to 1.35. Counting the bytes by call showed that those which grow with the stripes were 1.009 for each byte.
Counting etcd's bytes by key showed that they grow with the volumes, and not with the stripes.
It now empties the same disk each time, reads the meter over equal times with no status call and, as `bench faults` does, without etcd's bytes, and has more objects, in a narrower cluster and with fragments as long. Its limit is the same.
