# Rebuilding a site beside a late one

**Problem.** With one site 1.2 s late, a lost site's rebuild took 15 times as long on real processes. Every sum needs the late site, so there is no way round it. But a delay need not be paid more than a few times.

`TestASiteIsRebuiltBesideALateOneInThriceTheTime` rebuilds 86 MB at 2 MB/s a link, in virtual time. That takes 14 s with no late site. Each row adds to those above it, and is one run.

| | with a site 1.2 s late |
|---|---|
| as it was | 57 MB after 183 s |
| A worker keeps as many more steps under way as the delay would last, up to 32. | 54 MB after 183 s |
| A gateway whose link's owner is late lets all its answers ask for budget at once, and each for the delay's worth. | 44 s |
| The healer books up to three times as much on the links, by the delay. | **37 s** |

**Our first guess was only half the cause.** From reading, we blamed the [steps](bug-dying-gateways-raise-the-bill.md), which ran one after another. Mending that alone gained nothing.
A dump of the goroutines showed 74 answers in the late site behind three that waited for the budget. One gateway owns a link's budget, and the others ask it for 20 ms at a time. At 1.2 s a call, such a gateway sent at 5% of the link's rate.

The test as it stands rebuilds two sites in turn, and gives 14.1 and 39.3 s. Rebuilding one site twice gave a false 11 s, since its gateways still had the pieces.

Keeping the late site from being a relay as well gave 40.1 s, and was not kept.
On real processes, on a machine that was far overloaded, one run each gave 8 s and 32 s, where it had been 10 s and 149 s. So three times as long is met in virtual time only.

All three follow the delay that the gateways have already judged, so nothing changes while no site is late. Repair sent 2.499 for a plan of 2.5.

**The price,** while a site is late: its answers no longer leave in the order of their batches' age, and a relay that dies may hold more steps' sums. We did not measure the second.
A window that grew with each step's own time would need no word from the healer. We did not build it, since a step that queues for a busy link looks the same, and more steps would then only raise what a death costs.

**What was left.** Of the 37 s, 6 go on sealing and listing, and a batch still takes 7 to 20 s. New connections to the late site pay the delay three times. A sender also pauses whenever its asker's probe is 400 ms overdue, which a late relay's mostly is. We did not separate those.

## From three times to twice

The test then stood at 2.98 for a bound of 3. A trace of each batch, and of each answer's waits for memory, for its pieces and for the link, showed three wastes.
These are the seconds from the loss until the healer had no repair left, on seeds 0, 1 and 2. Each row adds to those above it.

| | seconds |
|---|---|
| as it was | 30.0, 34.4, 34.6 |
| A sender pauses only for a probe that is 400 ms later than the asker's last two. | 30.3, 30.2, 29.0 |
| A message's head counts in what it asks of the budget. | 24.5, 26.8, 26.1 |
| A site whose slots are empty sends its digests with the first comparison. | **22.6, 23.8, 24.0** |

The second was the largest, and we had not guessed it. An answer asked for its payload's size, but its head went first. So its last few bytes needed a second call to the late owner, and queued behind every other answer.
All that were under way then ended together, and the relays' next links stood idle until they did. Without a late site it saves a call too: 14.1 s became 13.8.

The test gave 13.8 and 28.7 s, which is 2.07. With other changes merged, it gave 1.76, 1.90 and 1.98 on those seeds. Its figure is coarse: beside the late site a status takes 3.6 s, and the first that is healthy up to 7.2.

**The limit** is about 19 s: 12 on the links, 3.6 for the one listing, and 3.6 for the first piece, which waits for the late site's gateway, its nodes and its link's owner.
The healer still books too little in the first seconds, until a gateway has found that site's nodes late as well.
