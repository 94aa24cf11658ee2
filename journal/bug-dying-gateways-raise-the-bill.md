# Gateways that kept dying made a site's rebuild dearer than promise 5 allows

**Fixed.** What was on its way through a gateway when it died was sent again, and the status missed some of it. No data was at risk. [A part is left](bug-gateways-dying-everywhere-pass-the-bound.md).

- **How it showed:** For 60 MB and a plan of 2.0, the meter read 2.02 with no fault, and 2.38 with a death every 3 s. The bound is 2.12. The status showed 3.2% less than the meter.
- **Found by:** a test of the relays by someone who wrote none of them. [The check of the promises](promise-checks.md) has its figures.
- **Cause:** A stripe's pieces crossed as one answer, which kept a link busy for 0.8 s, and a relay held several. A death lost all of each. And the healer reads a gateway's counts only twice a second.
- **Fix:** The healer tells a batch's worker the budget of its link. The worker takes its pieces in steps of 0.1 s of that, at least 32 KiB, and at most 32 for a stripe (stripeio/gather/steps.go).
  Each step is planned and finished by itself, and the worker keeps the result. So a death loses one step of each batch, whether the gateway was the sender, the relay or the receiver.
  A gateway also keeps in a file what it has sent since the last poll, and reports that when it is back (gateway/relay/untold.go).
- **Measured,** with a death every 3 to 4 s: 2.06 in virtual time, and 2.07 to 2.08 with other sizes of stripe, or if the rebuilt site's own gateways die. The status showed 2.2% less than the meter, which also counts the questions, the framing and TLS. The [bill](../docs/bill.md) has those.
- **A first try** had steps of 64 KiB, and 16 for a stripe. That gave 2.05 in one run of real processes, but up to 2.122 in virtual time when the rebuilt site's gateways died.
- **Tests:** `TestGatewaysThatKeepRestartingCostASitesRebuildFewBytes` and `TestGatewaysThatKeepRestartingCostOtherRebuildsFewBytesToo` in test/sim/traffic, and `TestStepsMakeWhatOneRunWould`.
  The two tests of relays that allowed 1.1 times the plan now allow 1.05.
- **Cost:** On a slow link, up to 32 calls and seeks for a stripe in the place of one, and about 1% more bytes. Nothing changes on a link with no cap, or one that carries a batch in 0.1 s.
  Two messages have a new field, so steps begin once the upgrade is finished.
- **What no fix can reach:** The bytes on the wire at a death are lost, so deaths that come often enough pass any bound. Here each costs about 0.2 MB. A gateway that never returns, or whose machine loses power, takes up to half a second of counts with it.
