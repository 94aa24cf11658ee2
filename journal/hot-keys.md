# A PUT that loses a race is absorbed, and a lone part waits for nobody

## The problem

Sixteen writers of one key took 18 round trips each, where a PUT takes 5. A loser needed a second try, a wait for its [round](bug-late-try-on-a-hot-key.md), and a third write to release what it had replaced. The goal was 8.
An upload of one part took 19, for a goal of 10.

## The hot key

The hard part is the promise that a try which was given up never lands on a change that began later. That is why a first try cannot simply overwrite whatever it finds.

| option | round trips | why |
|---|---|---|
| The ledger dates the PUT and releases what it replaces, with no compare. | 5, on paper | It breaks that promise: a try that is held up lands whenever it arrives. It also teaches the ledger the records' format. |
| Each commit stores the revision at which it began, and a try lands if it looked later. | about 8, on paper | Writers in step all begin at one revision, so all but one lose. A loser's answer waits for the nodes, so newcomers would then starve it. |
| The loser counts as made just before any blind winner (70944d99). | 5.1 | **It lost acknowledged writes:** see below. |
| **The same, if the winner was still wanted when the loser began.** | **8.6** | Most first tries still lose, but no second one does, and nobody waits for a round. |
| That, with an empty entry as each PUT begins, so that a winner has nearly always seen something newer. | about 6.5, on paper | Each overwrite of a fresh key would cost an entry and 1.5 trips, even with no rival. |

The last three are Thomas's write rule. We had turned it down before, since it is wrong under a conditional winner and in a list of versions. It now applies only where neither can be:

- **The winner asked nothing of the key.** It says so in a shared row, which the loser's transaction compares. Only PUTs that expect or have met a race write that row, so others cost what they did.
- **The winner had seen a revision from after the loser began.** A local read cannot say when that was. So a PUT of a key that was written in the last 2 s asks a quorum for the revision, while its stripe is stored.
- **The winner leaves no round open,** in which a try that was given up could still overtake it.
- **The bucket has no versions and no events.** An event for the loser would get the later sequencer.

The loser gets its reference and its release in one transaction, so the catalog is as if it had been written and replaced. A planted bug in each rule fails a test in absorb_test.go.

### What the first form got wrong

It asked only that the winner be committed after the loser began. That is linearizable, but the winner could be a try that its client had given up. The outside check showed it on real processes, in 1 of 16 rounds: a client timed out, sent newer bytes, got 200, and then read the older ones.
We had tested such a try landing after the loser, and not before it. Reading again then showed a second way, through a member of the abandoned try's round. No release had either.

## The upload

A first part waited 150 ms for siblings to share its stripe. One under 5 MiB can have none, so it now leaves at once. The completion asked a quorum for the parts, though its commit checks them. It now guesses, and asks only before it blames the client.

## What they gain

Virtual time, four sites 30 ms apart, objects of about 16 kB, one run each against 5a7ec521 (`test/sim/traffic/trips_test.go`, with 1,318 PUTs).

| | before | after |
|---|---|---|
| 16 writers, one key: median, p99 in ms | 535, 793 | 258, 358 |
| the same, PUTs a second | 30 | 65 |
| 16 writers, each its own key | 152, 212 | 152, 212 |
| an upload of one part, in round trips | 18.7 | 12.7 |

By their lengths, the wait is five of those six trips and the guess one.

## What stands in the way

An upload is three changes and two stripes, each of which must be durable before its answer: 3 × 3.6 + 2. Ten would take a quicker commit, such as ordering in one site, which we did not try.
A hot key misses its goal of 8, since a try that loses is answered only once it is on the nodes. Hot keys with conditions, versions or events still go in rounds.
