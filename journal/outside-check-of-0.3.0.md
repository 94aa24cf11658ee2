# The outside check before 0.3.0

A model that wrote none of the code ran the reproductions of earlier bugs and some of the [outside check's](../test/outside/check/README.md) scenarios, and read the newest code. It had an hour, and six cores of a busy machine.
**No run lost data or gave a wrong answer.** Two broke another promise. Nothing was excused, and these are all the runs.

## The scenarios

| scenario | seed | build | profile | requests | acknowledged writes | outcome |
|---|---:|---|---|---:|---:|---|
| `givenup` | 93001 | 656f8f6f | hybrid | 11,856 | 1,326 | held |
| `lagging` | 93021 | 7bf88996 | local | 17,240 | 2,771 | **broken:** see below |
| `twice` | 93004 | 7bf88996 | local | 31,185 | 4,548 | held |
| `joint` | 93009 | ac178a16 | local | 7,223 | 712 | held |
| `restore` | 93003 | 7bf88996 | hybrid | 14,835 | 2,041 | held |
| `packed` | 93005 | ac178a16 | local | 24,648 | 4,683 | held |
| `relayed` | 93013 | ac178a16 | local | 9,940 | 1,488 | held |
| `storm` | 93016 | ac178a16 | local | 21,238 | 3,111 | held |
| `blink` | 93017 | 44690c57 | rs | 3,847 | 567 | held |

**`lagging` ran to its end for the first time.** Each of its seven slow parts was gone round: a write and its read took 0.37 to 0.50 s, against 0.34 to 0.66 s before.
But one request failed. Beside a starved node a completion took 1.4 s, so its 200 began early, with a version id. The bucket's versioning was suspended meanwhile, and that id became wrong.
The gateway then gives 503 inside the 200, as it is meant to. No document said so, and it is now a known issue. The check still counts it, so this scenario can fail that way again.

## The reproductions of earlier bugs

Each of these 57 scripts starts a lab and tries one bug that was once found. They are not in this repository. On 656f8f6f, 49 held, one broke, and seven proved nothing.

| script | what happened |
|---|---|
| A site is rebuilt while another is 1.2 s late | **It sent 1.124 times the plan, past promise 5,** beside other labs and a build. On 7bf88996, which [changed that rebuild](late-site-rebuild.md), and with less load, it sent 1.003. The cause was not traced, and one run of each cannot say which difference mattered. |
| Two that need a change which lies on ten nodes or fewer | [No such change is shown any more.](bug-deposit-is-undone.md#the-end-of-deposits) |
| One holder of the log is on an old disk, the others are off, and the ledgers are empty | Twice the log did not keep to the one volume that the script expects. A form that takes whichever nodes changed held: the catalog stayed closed, and was whole when they returned. |
| A search for lost objects, after a backup is loaded, undoes deletes | Twice the load was refused, since part of the log was left and the ledgers were off. With those started, as the refusal asks, it held, on 44690c57 too. A first try of that form, on starved cores, did not store its checkpoint within the script's 30 s. |
| Two that fill the ledgers' disks, and one that deletes 300,000 objects | They did not get that far on shared cores. One that fills them then held on 44690c57, with the cores to itself. The other two were not run again. |

## What reading found

A new fix raised an imported version's stored date, so that a key's date never goes back. But a later run of the import goes on from that date if the original is gone from the source, and would have left out versions without a word.
The record [now keeps both dates](import.md#a-keys-date-must-not-go-back). That was found and mended within the hour, and was not tried on real processes.

The changes from 5a7ec521 were read for absorbed PUTs, temporary keys, forms, links and policies, the log's doubt, kept repair work, reprieves, crowds, payloads beside TLS, and later locks. So were those from 656f8f6f to b54a1327.
These were suspected, and are guarded:

- An absorbed PUT whose answer was lost releases the winner's stripes. Its receipt tells it apart, and a release is only a hint.
- Plain bytes go beside TLS with an encrypted neighbour's. A stripe that would mix the two is refused.
- A completion blames its client for a stale guess at the parts. It asks a quorum first.
- A ledger that drops its settled keys late shows a change too early. It can only name too many.

## What it costs to run

A lab of 97 processes took 1.3 cores with hardly a client. With five on six cores, scripts took minutes, and sound disks were called slow. Three at once got through more.
Two scenarios at once took 5 to 10 minutes each, and `lagging` alone took 2.4.

## Not tried

The other scenarios, other shapes, the soak and `bench faults`. Policies, reprieves and the log's doubt were only read, and no run aimed at them. Nothing tried power cuts, wrong clocks or stolen certificates.
