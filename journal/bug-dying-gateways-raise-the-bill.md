# Gateways that kept dying made a site's rebuild dearer than promise 5 allows

**Fixed.** What a gateway had in flight when it died was sent again, and that was whole batches. No data was at risk.

- **Found by:** a test of the promises by a model that wrote none of the relays. [That check](promise-checks.md) has the figures.
- **How it showed:** for 60 MB and a plan of 2.0, the meter read 2.02 with no fault, and 2.38 with 15 deaths in 52 s. The bound is 2.12.
- **Cause:** a batch crossed as one answer, and a relay held two sums of that size for each batch that waited.
- **Fix:** while a whole site is rebuilt, a worker takes its pieces in steps of 0.1 s of the link's budget, and at least 32 KiB (`gather/steps.go`). Each step says how old its batch is, and a link serves the oldest batch first (`relay/turnstile.go`).
  A gateway also keeps in a file what it has sent since the last poll, and reports that when it is back (`relay/untold.go`).
- **Result,** in virtual time: 2.04 to 2.06 in three runs. With deaths in the rebuilt site, 2.09 to 2.11. With stripes of 4 MB and deaths in all four sites, up to 2.16.
- **Test:** `TestGatewaysThatKeepRestartingCostASitesRebuildFewBytes` and `TestAGatewaysDeathCostsAtMostASecondOfALink` in test/sim/traffic. Two tests of relays that allowed 1.1 times the plan now allow 1.05.
- **Cost:** each step is a round trip, and a seek on each helper. A batch that is alone on its link leaves it idle between steps. A site's rebuild with no fault read 2.511 for a plan of 2.5, and took 0.34 of the time of three links, where it took 0.36.
  Steps begin with `regrow upgrade finish`. A link without a budget has none, and neither has the move of a share.

## Why each death needs an allowance

Bytes that are on a link when their receiver dies have been paid for, and nobody has them. So every death costs something, and enough deaths pass any bound for each byte rebuilt.
What can be bounded is the cost of one: a step of each batch that passes through that gateway, and a relay's two sums for it. It no longer grows with the stripes. The runs above lost up to about a second of one link's budget for each death, where they had passed the bound by 7 or 8.
Shorter steps would lower that, but every repair would pay for their questions.

## Attempts that failed

Steps alone broke repair's order. In `TestTheMostEndangeredStripesGoFirst`, the last batch of a volume that lacked three fragments waited until all safer volumes were done. Each of its steps queued again behind the safer jobs' steps.

Steps in every repair made dying helpers dearer. With `mbr` and three helpers destroyed, repair sent 5 to 30% more than its plan, and without steps under 7%. Probably later steps met the dead helper, and stopped jobs left batches half done.
Steps for only the worst-hit volumes broke the order again, since each waited for a safer batch that crossed in one piece. So other repairs take no steps, and a gateway's death still costs them the answers that were crossing.
