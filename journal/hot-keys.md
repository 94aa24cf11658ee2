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
| **The loser counts as made just before the winner.** | **5.1** | It needs no second try, and nothing of the loser lands. |

The third is Thomas's write rule. We had turned it down before, since it is wrong under a conditional winner and in a list of versions. It now applies only where neither can be:

- **The winner asked nothing of the key.** It says so in a shared row, which the loser's transaction compares. Only PUTs that expect or have met a race write that row, so others cost what they did.
- **Nobody had seen the winner when the loser began.** A local read cannot show that. So a PUT of a key that was written in the last 2 s asks a quorum for the revision, while its stripe is stored.
- **The bucket has no versions and no events.** An event for the loser would get the later sequencer.
- **The loser still ends a round that it is no member of.** We first missed this. A member could absorb it, and a member's abandoned try then land on both.

The loser gets its reference and its release in one transaction, so the catalog is as if it had been written and replaced. Six planted bugs, one for each rule and two in the lost answer and the bucket's check, each fail a test in absorb_test.go.

## The upload

A first part waited 150 ms for siblings to share its stripe. One under 5 MiB can have none, so it now leaves at once. The completion asked a quorum for the parts, though its commit checks them. It now guesses, and asks only before it blames the client.

## What they gain

Virtual time, four sites 30 ms apart, objects of about 16 kB, one run each against 5a7ec521 (`test/sim/traffic/trips_test.go`, with 1,318 PUTs).

| | before | after |
|---|---|---|
| 16 writers, one key: median, p99 in ms | 535, 793 | 152, 358 |
| the same, PUTs a second | 30 | 102 |
| 16 writers, each its own key | 152, 212 | 152, 212 |
| an upload of one part, in round trips | 18.7 | 12.7 |

By their lengths, the wait is five of those six trips and the guess one.

## What stands in the way

An upload is three changes and two stripes, each of which must be durable before its answer: 3 × 3.6 + 2. Ten would take a quicker commit, such as ordering in one site, which we did not try.
Hot keys with conditions, versions or events still go in rounds.
