# Whatever knows where the log ends is asked

## The problem

[Absence is no proof](absence-is-no-proof.md) had empty ledgers ask every holder. A tester (a model) then showed on real processes that this believed too little in some stories, and waited too much in others:

| story | what happened |
|---|---|
| [Two old disks, and ten holders off past `dead_after`](bug-repair-spreads-an-old-log.md) | Repair filled ten new holders, and the ledgers opened by themselves. |
| [The same with a plain restore](bug-restore-believes-old-holders.md) | It opened, although the gateways had stored more. |
| [Eleven holders lost, and no site takes writes](bug-swap-waits-for-the-log.md) | The swap waited for a segment that needed the swap. |
| [One rotten copy beside the log](bug-ledgers-and-repair-wait.md) | Empty ledgers and repair waited for each other. |

The first wants more swaps to wait, and the third fewer. So they were designed together, in `model/swap.pml`.

## The swap

A swap is **blind** unless a witness is verified in its present boot, or all holders were heard. As before, it also takes two that kept their disks.

| the ledgers | a blind swap |
|---|---|
| store a later end | goes on, as before |
| serve, but can store nothing | goes on, and marks its positions `Unproven` in the same change of the map |
| do not serve | waits. The copies are made all the same |

No later swap takes a marked holder for verified. Those that have only what repair gave them are also `Heirs`, and are no witnesses, to repair or to the census. A later end clears both.

| option | why not |
|---|---|
| Always swap at once, and mark | Holders that were only switched off return as strays, which no census asks. The catalog would then stay closed with every disk back. While ledgers are closed, no client gains from the swap. |
| Only the stricter rule | After a power cut with a site out, no witness is verified and nothing can be stored. That is within the tolerances, and every such swap would wait. |
| One verified witness is enough | It mends the third story only until that witness restarts, and trusts one node alone. |
| Have a ledger compare the lists with its log | It may see the end on a holder that repair did not reach. And no file counts as whole with ten holders off. |
| The site's `log-doubt` record | No snapshot of the map has it, and each torn write raises it. |
| Volumes of the log's own, never repaired | It needs a new format. The small steps held in the model and on real processes. |

The marks are two new fields of a volume. A process of 0.3.0 ignores them, and [may drop them](bug-old-healer-is-refused-a-marked-volume.md) when it rewrites that volume. They protect in full once every process runs 0.3.1.

## The gateways

Each segment passes through a gateway, which now keeps the furthest generation and index in memory. A survey first asks all gateways, and has a gap if the nodes show less. That costs no write.

| option | why not |
|---|---|
| Remember the segments' names | A name has only 24 bits of its generation, which wrap within 18 minutes of a restore's clock. Two cannot be ordered. |
| Ask with each site's list | A site may then remember a segment that was stored after another site had listed. Backups would fail by chance. |
| Believe only several gateways | One gateway carries all segments for long, and gateways are trusted. |
| Write the end to the map | It would outlast a power cut, but costs a write between sites for each commit, or leaves a window. |

## Holders that return

If no gateway knew, a restore may have gone by old disks. Each segment names an entry that was safe when it was written. So tidying reads the furthest one of an abandoned generation, and raises `log-undone` if the ledger's log has another entry there.
A single lost segment leaves no such proof: it is the same as a write that reached ten holders of twelve. Two lost changes once raised nothing either, because [their generation was opened again](bug-restore-reuses-a-generation.md).

## Wrong guesses

- **That two sites must repair at once in the model.** With every fault on every holder it passed 37 million states without an end. With one repair at a time, and one holder that is away, it takes 257,000 and 494,000, and each of five safeguards still has a counterexample.
- **That the mark's sync could go back where it was,** inside the store's turn. The p99 of small PUTs on spinning disks, less a commit's least time, was then 416.2 ms. Outside the turn it is 413.6 ms, so little was gained: the disk is busy either way.
- **That every replacement of the log may fence the ledgers.** One that had just stored its bequest started again, and the restore then refused. Now they are fenced unless most say that they are stuck.
- **That the census must doubt every marked holder.** After restarts with one of three sites out, empty ledgers then stayed closed although every true holder was back. Only heirs hide anything.
- **That a refused port need not count as a stopped ledger.** [Backups are loaded beside stopped ledgers](bug-backup-passes-firewalled-ledgers.md), so the ledgers are fenced instead.

## The cost

- Empty ledgers no longer open by themselves after `dead_after`, if all holders have restarted and one is missing. It takes `regrow restore`.
- A survey takes one more round trip between sites, and up to a second if a gateway has just hung. So does a blind swap.
- [The mark's sync](bug-rot-after-a-power-cut.md) costs each commit two disk accesses.
