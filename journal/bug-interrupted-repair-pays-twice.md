# A repair that is interrupted again and again passes promise 5's bound

**Open.** It is left for gateways that keep dying, and on fast links. No data is at risk.

- **Found by:** simulations that read the meter, while [dying gateways](bug-dying-gateways-raise-the-bill.md) were made cheaper.
- **How it showed:** three helpers that went down four times cost a site's rebuild 1.06 to 1.15 times its plan, where 1.05 is promised.
- **Cause:** a log of each answer showed two losses for each step under way. The relay threw away the sums that it had been sent. Then the worker asked the sites directly, which failed in the same way, after two of them had sent their sums.
- **Fix:** a relay keeps its latest sums. A stripe that is tried again goes by the same site (`healer/core/route.go`) and the same gateway. Before a worker asks the sites directly, it tries that with one byte (`gather/relayed.go`).
- **Result,** in virtual time on three seeds: the status counts the plan's 1.992, where it counted 2.06 to 2.31. The meter reads 2.05, and the bound is 2.11. Further runs showed [a second cause](bug-unpolled-disks-raise-the-bill.md). With a gateway's death every 3 s, both cases of `TestAGatewaysDeathCostsAtMostASecondOfALink` were within the bound, in one run.
- **Test:** `TestHelpersThatKeepGoingDownNeedNoAllowance` and `TestASiteHealsWholeWhileHelpersKeepGoingDown` in test/sim/traffic.
- **Cost:** a relay copies each sum once more, and an eighth of its memory for sums goes to the kept ones. A volume's batches go to one gateway of a relay, and not to the least busy. A relay that fails costs one more round trip. None of that was timed on real machines.

## What is left

A gateway that dies takes with it what it has been sent. Bytes that are on a link then are paid for, and nobody has them, so no design makes a death free. Enough deaths pass any bound for each byte rebuilt.
`TestGatewaysThatDieEverySecondNeedNoAllowance` shows that, and is marked as expected to fail. What can hold is an allowance for each death: a second of one link's budget in a site's rebuild, which the test above checks.

We thought that most of that test's excess might be the gateways' own start, which is not repair's. It is half. On one seed the meter read 2.58 against a bound of 2.11, and 2.41 without what the same 30 restarts cost with nothing to repair.
The status counted 2.10 in pieces. So a death costs about 60 kB there, of which a third is pieces that were counted. Waiting until the gateways have stopped dying would keep the bound, but would leave a site unrebuilt for as long as one gateway crashes in a loop. We chose the rebuild.

A relay keeps sums in 0.4% of its memory, and a step is 0.1 s of a link's budget. By arithmetic, the steps under way no longer fit at budgets of some tens of MB/s. A helper's outage can then still cost two sums for each batch under way.

## One schedule of helpers that die

That part is fixed. `TestHelpersThatDieInMidRepairWasteLittle` failed on seed 0 at commit fcb92f08, under the seeded scheduler: the meter read 1.41 after the allowance, and the bound was 1.30.

A trace of every piece that reached a gateway showed the cause. A job that stops, or that a more urgent one waits for, got 5 s for its batches. But the links are booked for 4 s of their sum, so with only two senders a batch that is on time takes longer.
It was cancelled, the gateway fetched its pieces all the same, and so the links were not even freed. By the next try a helper had been replaced, the plan was another, and the kept pieces were of no use.

Now each batch is due when its busiest link should have brought it, and the 5 s count from then (`healer/core/stop.go`). A budget that is cut still cancels them at once.

| on that schedule | meter | bound |
|---|---|---|
| before | 1.41 | 1.30 |
| the grace counts from when a batch is due | 1.35 | 1.32 |
| **and a job's bytes are weighed against that time too** | 1.19 | 1.39 |

The bound differs because the plans do. The story `pieces_on_their_way_are_used.txt` holds both rules.
The cost is that a more urgent job may wait up to 12 s longer for a batch that is stuck, on four sites. Pieces are still wasted when a cancelled batch's plan changes.
