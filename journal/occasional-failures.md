# Tests that fail now and then

## The problem

A seed does not fix the order of goroutines, so one passing run says little. The tests that came with the ledgers were therefore repeated on their own seeds, at idle priority on a machine
with several times more work than cores. That also shows which depend on its speed.

## What was run

| tests | runs | failed now and then |
|---|---|---|
| the 62 simulations added since 0.1.1 in `ledger`, `replay`, `outage`, `repair` and `traffic`, on ledgers | 515: 8 or 9 each, but for two | 1 |
| 19 packages of the ledger, the relay, the object layer, the store, the calls and the stripes' I/O, with `-race` | 5 or 6 each | none |
| older simulations, on ledgers | 52, of as many tests | none |
| the 32 tests of sites, the disk cache and the bill | 129: 3 or 4 each | 1 |
| 50 tests of takeovers, lost records and the migration | 1 each | none |

A test that fails once in twenty runs passes nine in a row more often than not. So this finds only the frequent ones.

## What was found

| test | failed | cause | cure |
|---|---|---|---|
| `TestRacksThatReturnOneByOneCostTheLinksNothing` | 8 of 15 | Just after a blackout, attempts at a segment reach only the other sites. Repair cannot know that they failed, and completes them, for 0.5 to 1.5 kB. | The test measures what the dark site has missed, and allows that. 16 of 16 then passed. |
| `TestAnotherClusterCanReadNothing` | 2 of 4 | The disk cache gives up a call after a second, and the test ran in real time. | All of that package's tests run in virtual time. |
| `bench faults`, with packing | 1 of 2 | Its audit kills the nodes and then reads the catalog. A change in between can never be archived, and the read waited for that. | It reads without waiting for the archive. |
| `bench faults`, with packing | 1 of 2 | A pack was written while one node's repair was being metered. | Packing is paused until then. |
| `TestTheLongestBatchOfTheLongestKeys` | always, when starved | A thousand changes at once had to end within the catalog's 5 s. | Its catalog waits longer. It still demands every delete. |
| `TestAnAuditReadsInBulk…` | 1 of 2 | The same limit, while it stored its 5,000 objects. | The same. |

For the first, the gateway could have freed a failed attempt at once. That was not tried: it adds a way to erase part of the log, to save a kilobyte.

## Wrong guesses

The first failure looked like a fault in the wait for [racks that return](blackouts.md). But the optimum that repair counted was the size of one or two segments, and one segment had taken 1.6 s where the others took 30 ms.

The unit tests' stand-in for a ledger was suspected of making the catalog's calls late, since it applies one change at a time. Applying those that wait together gained nothing sure: the longest batch took 7.5 to 8.7 s
against 7.4 to 9.8, in three alternate runs. The store has 4% of that profile. The time is the race detector's: without it the test takes 1.4 s. So the fixtures give their catalogs more patience.
