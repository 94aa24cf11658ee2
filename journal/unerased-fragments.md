# Garbage that stayed after an outside run

The outside check's scenario `undone`, with seed 696369, twice ended with garbage on the nodes, on an overloaded machine. The cause is [at the end](#the-cause). Nothing was lost, and no answer was wrong.

It was run twice more at 94dd63a5, on four cores that had other work. The first run failed, and the second held.

| what the failed run left | what is known |
|---|---|
| 21 stripes | The check allows these. They are the traces of multipart and empty objects, which `explain` does not name. |
| 10 fragments, all in one file of one node | They were of one volume on three sites, and were written over 18 s of an outage. No other node had them. |
| 2 more stripes | The status named two keys of the write-once bucket whose garbage may wait for `regrow reclaim resume`. The check runs that only for `unreferenced-data`. So these are probably the check's own fault. |

That node was never killed, slowed or called absent. Earlier fragments in the same file had been erased, the last about when `restore --lost-objects` ran. The site's healer logged nothing of the volume afterwards, although it audited every two seconds.

So either the slot was a former holder's, which the audit leaves alone and nothing dropped, or its index no longer had the records. An empty file is removed, which speaks against the second. The lab was gone before the map and the index could be read.

## The cause

Both guesses were wrong. The scenario loses the cluster map just before that restore. A restore leaves out a volume that only one site shows, since a node could have made it up.
Recoding had just emptied this volume, and one slow node had missed the last frees, which the next audit would have made good. After the restore no audit listed the volume, and the search for strays passed over any slot whose volume the map lacks, as the map may be behind. So nothing was logged.

That was found by reading, and fits all that the run left. The run itself was not repeated. `TestWhatOneNodeKeptOfAVolumeThatARestoreLeftOutIsErased` builds the same state.

**The fix.** The map is not behind if it has given out a later id. Such a slot now goes into quarantine, and the status counts it. After the grace period its stripes are erased like any that nothing refers to, so a live or write-once one stays. If several of the site's nodes have the volume, it waits for `regrow reclaim resume`, since it may be of lost objects that the status cannot name.

Keeping such a volume in the restored map was the other way. But then one node could fill the map.

## A second way

In `churn`, with seed 7123 and no restore, the target of a stopped repair kept its whole slot for 300 s. The state was gone before it could be read, so this cause is likely and not shown.

The slot had the copy of a write-once stripe that had lost a race, and that the holders then erased after its warning. What the slot had left got a reprieve of its own, by silence. The gateways still had the stripe's labels in memory and called it a suspect again, so it waited for an operator and held up the slot.
A gateway that read it anew would have found it torn. For silence they now do (`TestWhatIsLeftOfAnErasedSuspectAwaitsNoOperator`).

## Still unexplained

Two simulations each failed once in a soak, with Go's ordinary scheduler, so neither replays. Both pass with their seeds and the seeded scheduler.

- **`TestASiteThatHasGivenUpAWriteOnceShareDropsItInTheEnd`,** seed 1906935428: the returned node still had its slot a minute after the grace period, in a healthy cluster. The site may have taken the share back, or a missed poll may have begun the wait again. The log shows neither.
- **`TestSpaceComesBack`,** seed 1916488035: its output is lost. With that seed the log, which the test counts, takes 1.8 MB of the 2.8 MB that it allows, and 2.1 MB were in use at the end. So a longer log is the guess.
