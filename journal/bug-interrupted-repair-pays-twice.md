# A repair that is interrupted again and again passes promise 5's bound

**Open.** What is crossing when a helper or a gateway goes down is sent again. No data is at risk.

- **Found by:** simulations that read the meter, while [dying gateways](bug-dying-gateways-raise-the-bill.md) were made cheaper.
- **How it shows:** three helpers that go down four times cost a site's rebuild 1.07 to 1.15 times its plan, where 1.05 is promised. Gateways that keep dying in all four sites cost 2.16 against 2.12, with stripes of 4 MB.
- **Cause:** a healer books four seconds of each link at once, and a helper's outage can void all of it. Only a site's rebuild on a link with a budget takes its pieces in short steps.
- **Attempts that failed:** steps in every repair. That entry has them, and says why no death can be free. A test that allowed each outage four seconds of each link failed too, at 2.129 against 2.12, where the status counted 2.31 in all. So no allowance is known to hold.
- **Test:** `TestHelpersThatKeepGoingDownNeedNoAllowance` in test/sim/traffic.
