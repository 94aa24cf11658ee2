# Where 24.7 hours go

**Problem.** `regrow bench project --scenario random --step 2m` heals 40 random nodes of 300 in 24.7 hours, and the target is
24. We added up, step by step, what each disk and link does in that run.

| a volume has lost | rebuilt, TB | the site's disks, for each byte | the links, for each byte |
|---|---|---|---|
| 1 | 128 | 6.5 | 0 |
| 2 | 211 | 6.0 | 0 |
| 3 | 159 | 4.0 | 1.0 |
| 4 to 7 | 92 | 2.8 | 1.6 |

**The least possible** is 16.0 hours: that work, spread over 260 disks. With the helpers that the plans choose it is 17.6, which is what
the busiest disk reads. It is in the last rack, whose 20 nodes hold more than the others. The links need 11.3 hours.

| hours | being rebuilt | links busy | disks busy | hours lost against 16.0 |
|---|---|---|---|---|
| 0 to 5 | 4 or more lost | 100% | 18 to 29% | 3.8 |
| 5 to 11 | 3 lost, and later some with 2 | 100% | 58 to 82% | 1.9 |
| 11 to 24.7 | 2 lost, then 1 | 0 | about 80% | 3.0 |

A site runs the 260 most urgent jobs and readies the next 260. For nearly eight hours all of those wait for the links, while 339 TB
that need no link are not started.

| tried | heal, h | no stripe lacks two after, h |
|---|---|---|
| as it is | 24.7 | 19.5 |
| Deal targets out in proportion to each disk's spare time, so that the first jobs do not share the idlest disks | 24.7 | 19.3 |
| For each running job that needs a link, start one more that needs none, on what the others leave | **20.3** | 15.0 |

We had guessed that the targets were to blame for the 80%. They were not, and that change was dropped. The last row delays no urgent
job: the links are done at the same hour. It is commit 7b9c369, and we took it out again. The simulation gives a less urgent job exactly the room
that is left. In the real healer, batches that wait for a link also hold the window and their leads' memory, so the extra jobs might get
nothing, and no lab of ours has enough volumes to tell. A projection should not promise what only the simulation can do.
