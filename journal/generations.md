# The log has one kind of durable, and its histories have names

## The problem

The ledgers keep their log on the nodes, so that empty ledgers can load it. Nothing recorded which history was current. A start took the one with the highest index, and overruled any ledger that differed.
Five bugs on real processes had that root. The worst was within the tolerances: after one of three sites and then the ledgers' disks had failed, a plain restart of sound ledgers undid acknowledged changes, and erased the only true stores.
Each earlier fix had patched one case, with [deposits](bug-deposit-is-undone.md), names that vouch, or [leaps of the index by the clock](bug-earlier-clock-undoes-a-backup.md). The log made 39 of the last 232 bugs.

## The design

The comment of `internal/ledger/archive` has the protocol and its invariants. In short:

- **One kind of durable.** A file counts once every holder of one volume has synced it. With one of three sites out that is a volume of two sites, which lets reads show a change but acknowledges nothing. A start stores the end that it found again.
- **Generations.** Each file states the epoch that its writer's log had reached. An epoch is claimed on the nodes before its first segment, and ledgers that start without a running majority open an epoch above every claim. The highest generation wins, and length decides only within one.
- **A backup or an accepted loss** claims an epoch too, which is the root of all that follows. Files of another root are ignored, and then freed.
- **A store that differs** from the archive is moved aside.

A randomized model came first. It had four nodes, two volumes, partial writes, old and rotten disks, and replaced ledgers that wake. It held in 400,000 histories within the tolerances and 400,000 past them, and removing any of 15 rules broke it.

## The options

| question | chosen | not chosen, and why |
|---|---|---|
| What is a generation? | The consensus epoch. The ledgers and the archive then order histories alike, and no founder has to be elected. | A counter of its own in the epoch's top bits, as in the model. Backups of 0.2.1 already use epochs up to 2⁶², so one bit was free. A counter also starts again at one when no log is left, while an epoch can follow the map's tokens. |
| When is it claimed? | After the epoch's first entry is stable, and before its first segment. | Before that entry, as in the model. That needs I/O inside an election. The price is that a kept log cannot win by its epoch alone, since that may never have been claimed. So each ledger notes on its disk the latest generation in which it had a safe entry, and wins by that. |
| Where does a name keep it? | 24 bits of the round, as a tag. One file of each tag is read for the rest. | The whole epoch: a name has 16 bytes, and needs 13 for other things. |
| How are old names told apart? | By the key of their MAC. | New kinds of name. Nodes go by a name's first byte for their reserves, and lists are safe beside tidying only in that byte's order. A claim is a new kind, so 0.2.1 still refuses the archive. |
| When does the format change? | With an election at `regrow upgrade finish`. The log then says how each entry is stored. | When each ledger hears of it. A late one could then have an acknowledged segment in generation zero, beyond the first of generation one. |
| What may readers see with one of three sites out? | What a volume of two sites has. | Nothing, which a two-line experiment showed to be safe. It costs the listings of every busy bucket. |

The first two rows were decided by reasoning, and the others' alternatives were not built.

## What the model had left out

- **A first segment can be too long.** After days with a site out, the end to store again has more entries than a file takes. So a segment counts only if it reaches its own generation's first entry, and each says from where the log is safe.
- **A segment can land after an opening.** Its writer's log may win the next election, so a majority confirm it, and yet a hidden generation lies between. It now counts only if the majority are still in its epoch. `TestASegmentFromBeforeAnOpeningIsStoredAgainBeforeItCounts` loses an acknowledged change without that.
- **A superseded ledger can be ahead in index.** It then never met a conflict. It now counts as stranded, and compares itself with the archive. So does a ledger that is asked for entries and sees a conflict.
- **A torn claim outlives its group.** So a ledger that joins a serving majority ignores claims, or each restart would end the epoch.

## What failed

- At first a segment for readers always went on from what two sites had. After a restart every entry of the new epoch counted as a change, and each confirmation made another. So three sites never got their turn, and a simulation left 6,008 fragments of the log in one site within about a minute, with no write acknowledged.
- A ledger whose segment had failed tried again only while a change was pending. If another ledger stored that, it went on refusing writes. That was found by reading, as a wrong guess at the cause of the failure above, and has its own test.
- The generation of files that cannot be read was at first guessed from their tag, and any other such file stopped all tidying. A test with 320,000 junk names had a few that passed the MAC, and the log was never pruned. The claims decide that now: without a higher claim there is no higher generation.
- At first the archive won every fork under one root. A test on real processes then put all twelve holders of the later generation back on old disks, and five sound ledgers gave their history up for a half-stored segment. Hence the note on their disks, and `TestSoundLedgersKeepTheirGenerationIfTheNodesHaveOnlyAnEarlierOne`.
- The first random test of openings passed with three rules removed. It needed short-lived openings and overlapping segments.

## The cost

- An election costs one claim and one segment, where it cost two segments. A write costs what it did: `TestALoneWriteWaitsForOneSegment` still holds.
- A survey reads one more file for each generation that has files.
- After all ledgers restart, the keys of the last segment get 503 until some volume takes a write.
- The code is not smaller yet. Generation zero's survey and leap must stay while 0.2.1's clusters are supported. They are in `generation_zero.go`.

## What is left

- **A bequest** has no opening of its own. If a hidden, higher generation turns up before the others have stored a segment, the hashes differ and the catalog stays closed.
- **Tags can collide** across two roots, about once in 16 million pairs of generations. The hashes then differ too.
