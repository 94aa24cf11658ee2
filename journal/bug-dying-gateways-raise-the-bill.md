# Gateways that keep dying make a site's rebuild dearer than promise 5 allows

**Open.** What a gateway had in flight when it died is sent again, and a relay has more of that. No data is at risk.

- **Found by:** a tester who wrote none of the relays. [The check of the promises](promise-checks.md) has the figures.
- **Cause:** as above, by reading. The status shows too little, since a gateway that restarts loses its last counts.
- **Measured,** once each in virtual time, for 60 MB and a plan of 2.0: the meter reads 2.02 with no fault, and 2.38 with 15 deaths in 52 s. The same deaths with no rebuild cost 0.02.
  So each wastes 1.3 MB, which is a little over one stripe's pieces, or 0.4 s of the nine links. The bound allows 0.4 MB for each.
- **The status,** in one such run, showed 138.0 MB where the meter read 142.6, which includes the calls' overhead. The healer reads a gateway's counts about every 0.5 s, so each death loses up to that much.
  Not built: faster polls only shrink the error, and counting ahead turns it round. An exact count needs another gateway to witness every send.
- **Fix to try:** a relay that forwards a stripe block by block, since it would have to hold under half of one. The two tests of relays that allow 1.1 times the plan should then get the promise's bound.
- **Test:** `TestGatewaysThatKeepRestartingCostASitesRebuildFewBytes` in test/sim/traffic, marked as expected to fail.

## The status is mended

A gateway keeps in a file what it has sent since the last poll, and reports that when it is back (gateway/relay/untold.go). The status was then 2.2% under the meter, which also counts the questions, the framing and TLS.

## A fix that was taken back

Workers took their pieces in steps of 0.1 s of the link's budget, each planned and finished by itself, so that a death lost one step of each batch. The code is in 1b8b4618 and 4b2aba49.

- It brought this test from 2.38 to about 2.05. But with stripes of 4 MB, and deaths in all four sites, runs read 2.17 and 2.41.
- It broke repair's order. In `TestTheMostEndangeredStripesGoFirst`, the last batch of a volume that lacked three fragments waited 9 s, until all safer volumes were done. Without steps no stripe lacked two after 7 s of 12. Probably each step queues for the link again, behind the safer jobs' steps.

The order matters more than the bytes. Another try must keep a batch's place on the link between its steps.
