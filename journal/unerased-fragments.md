# Garbage that stayed after an outside run

The outside check's scenario `undone`, with seed 696369, twice ended with garbage on the nodes, on an overloaded machine. **The cause is not known.** Nothing was lost, and no answer was wrong.

It was run twice more at 94dd63a5, on four cores that had other work. The first run failed, and the second held.

| what the failed run left | what is known |
|---|---|
| 21 stripes | The check allows these. They are the traces of multipart and empty objects, which `explain` does not name. |
| 10 fragments, all in one file of one node | They were of one volume on three sites, and were written over 18 s of an outage. No other node had them. |
| 2 more stripes | The status named two keys of the write-once bucket whose garbage may wait for `regrow reclaim resume`. The check runs that only for `unreferenced-data`. So these are probably the check's own fault. |

That node was never killed, slowed or called absent. Earlier fragments in the same file had been erased, the last about when `restore --lost-objects` ran. The site's healer logged nothing of the volume afterwards, although it audited every two seconds.

So either the slot was a former holder's, which the audit leaves alone and nothing dropped, or its index no longer had the records. An empty file is removed, which speaks against the second. The lab was gone before the map and the index could be read.

To tell them apart, keep the lab when `disks` fails. Compare that volume's nodes in the map with the node that has the file, and list the slot.
