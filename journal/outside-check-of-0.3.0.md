# The outside check before 0.3.0

A model that wrote none of the code ran the reproductions of earlier bugs and some of the [outside check's](../test/outside/check/README.md) scenarios, and read the newest code. It had an hour, and six cores of a busy machine.
**No run lost data or gave a wrong answer.** Two broke another promise. Nothing was excused, and these are all that hour's runs. [Those of the final build](#the-final-build) are at the end.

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

## Not tried in that hour

The other scenarios, other shapes, the soak and `bench faults`. Policies, reprieves and the log's doubt were only read, and no run aimed at them. Nothing tried power cuts, wrong clocks or stolen certificates.

## The final build

After the last fixes, be598dca had 33 minutes of an otherwise idle machine with 32 cores. Each lab had cores of its own, and each seed was new.
**No run lost data or gave a wrong answer.** Three of 42 scenarios failed another check. These are all the runs.

What 0.1.0, 0.1.1, 0.2.0 and 0.2.1 had stored opened whole, also after `regrow upgrade finish`, and then without a site and two more nodes.
`bench faults` found no breach on ten cores with seed 93101 (msr, 61 faults, 19,274 requests) or 93102 (mbr, 65 faults, 15,555 requests).

| scenario | seed | profile | cores | requests | acknowledged writes | outcome |
|---|---:|---|---:|---:|---:|---|
| `lagging` | 93121 | local | 6 | 21,191 | 3,215 | held |
| `badweek` | 93132 | local | 5 | 923 | 124 | held |
| `rollback` | 93130 | rs | 5 | 21,072 | 2,934 | held |
| `again` | 93131 | local | 5 | 16,087 | 2,300 | held |
| `resumed` | 93137 | local | 5 | 8,133 | 1,172 | held |
| `merge` | 93136 | local | 5 | 13,080 | 1,907 | held |
| `traffic` | 93138 | mbr | 5 | 304 | 99 | held |
| `locks` | 93134 | local | 5 | 15,163 | 2,259 | held |
| `ranges` | 93133 | local | 5 | 26,668 | 3,323 | held |
| `lifecycle` | 93135 | local | 5 | 27,684 | 4,062 | held |
| `blackout` | 93141 | local | 5 | 304 | 99 | held |
| `spared` | 93140 | local | 5 | 8,773 | 124 | held |
| `calm` | 93142 | local | 5 | 304 | 99 | held |
| `crumbs` | 93139 | mbr | 5 | 24,023 | 8,003 | **broken** (traffic): see below |
| `regrets` | 93143 | local | 5 | 25,014 | 3,962 | held |
| `renamed` | 93145 | mbr | 5 | 16,355 | 2,663 | held |
| `undone` | 93144 | local | 5 | 15,044 | 2,067 | held |
| `cramped` | 93147 | hybrid | 5 | 16,581 | 1,276 | held |
| `refusal` | 93148 | local | 5 | 11,540 | 798 | held |
| `upgrade` from 0.2.1 | 93181 | rs | 6 | 41,887 | 3,560 | held |
| `reform` | 93150 | local | 5 | 10,936 | 1,396 | held |
| `absent` | 93153 | msr | 4 | 2,893 | 467 | held |
| `away` | 93149 | rs | 5 | 10,682 | 1,658 | held |
| `churn` | 93146 | local | 5 | 13,977 | 2,078 | **broken** (disks): see below |
| `drain` | 93152 | rs | 4 | 8,565 | 1,283 | held |
| `billed` | 93156 | msr | 4 | 400 | 99 | held |
| `overtaken` | 93154 | local | 4 | 5,444 | 889 | held |
| `manners` | 93155 | mbr | 4 | 7,847 | 1,245 | held |
| `cached` | 93157 | local | 4 | 9,286 | 1,017 | held |
| `stale` | 93151 | local | 4 | 17,350 | 2,744 | held |
| `crowded` | 93159 | local | 4 | 5,114 | 611 | **broken** (full): see below |
| `moments` | 93158 | rs | 4 | 10,970 | 1,823 | held |
| `halves` | 93160 | msr | 5 | 13,337 | 1,963 | held |
| `patient` | 93180 | local | 5 | 58,604 | 9,030 | held |
| `maintenance` | 93163 | mbr | 5 | 16,622 | 2,403 | held |
| `alive` | 93161 | local | 5 | 20,429 | 3,207 | held |
| `recode` | 93165 | local | 5 | 12,597 | 1,776 | held |
| `full` | 93166 | local | 5 | 10,268 | 1,201 | held |
| `medley` | 93162 | local | 5 | 30,115 | 4,177 | held |
| `access` | 93164 | mbr | 5 | 14,894 | 2,043 | held |
| `blink` | 93190 | mbr | 5 | 3,385 | 463 | held |
| `joint` | 93187 | local | 5 | 5,250 | 541 | held |

**`crumbs` metered 2.074 bytes for each one rebuilt, where the plan is 1.** That is 4.8 MB too many, and most likely not repair's. It metered from the lab's 120th to its 135th second, and the ledgers tidy their log each minute.
A like lab with the same load and no fault sent 3.8 MB at once in that span, which the status billed as metadata. A node that then died between two rounds cost 1.014.
The other megabyte was not traced. The check takes only a steady idle rate off the meter. It is unchanged, so it can fail that way again.

**In `churn` the nodes' files did not come to match `explain` in 300 s.** At the last look 70 fragments were lacking, 79 lay elsewhere, and three that nothing refers to had stayed.
`check --read` then found no damage, and every key was read without a site and two more nodes. The seed was run once more, to watch it. It failed the same check, and showed two things:

- **One copy of a failed write to a write-once bucket stayed,** on a node whose disk had been rolled back. The status said both that it waited for the operator and that it would be erased. Every 12 s the healer quarantined it again, as in the first run.
  `regrow reclaim resume`, which the check does not run for that warning, erased it within 30 s.
- **Slots still moved in a healthy cluster with no client.** After two quiet minutes, 62 MB moved in 90 s, just as many other labs began. Only in that span did the status call disks slow, though all were in memory, so these were most likely [being emptied](weak-disk.md). The check asks `explain` about every object before it reads the disks, so a move in between counts against it.
  This time 18 fragments were lacking and 18 lay elsewhere. In the quiet time, two looks at the two largest objects found all 864 fragments in place.

**In `crowded`, five of eight deletes got 503 once another program took every free byte of all nodes.** With one and two sites so crowded, all succeeded, and the probe's reads did throughout.
Deletes went on for 11 s. Then the ledgers could not store their log for lack of room, and two GETs of other clients got 503 too. All was served again once there was room.
That fits [reserves that have run out](bug-crowded-disks-refuse-deletes.md), but they were not looked at.

Of the 57 reproductions, 54 were run and 51 held. Among those are the two that had never ended, and the rebuild beside a late site, at 1.003 of the plan.
Three proved nothing: the two that need a change on ten nodes or fewer, and one that expects the log to keep to one volume. A form of that one which takes whichever nodes changed held.

**Not run on this build:** the other 3 reproductions, other shapes, the soak, and the package's install. `givenup`, `twice`, `restore`, `packed`, `relayed`, `storm` ran only on the earlier builds above. These ran on none of them: `flood`, `removal`, `brim`, `late`, `moved`, `repacked`, `reopen`.
