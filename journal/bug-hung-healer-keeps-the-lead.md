# A leading healer whose disk hung kept the lead, and its site stopped freeing or repairing

**Fixed.** Nothing was lost.

- **How it showed:** With a write-once bucket, the site freed nothing, under a healthy status. After any `regrow apply` it repaired nothing either. A gateway with a hung disk then gave every PUT 503, in two runs of five.
- **Found by:** a tester (a model), with frozen file systems.
- **Causes:** The topology was written to the disk before the map's next snapshot was published, so the map never moved again. Freeing waits for the reprieves, which are on that disk. The lease was kept alive whatever the healer got done.
- **Fix:** One goroutine writes the topology, and only a process's end waits for it, for 10 s at most. Healers and gateways sync a byte every 5 s, and say in their check-ins when that takes 10 s. The status then warns `disk-hangs`, and such a healer leaves the lead to one that has checked in with a sound disk. If there is none it leads on, since repair no longer touches the reprieves.
- **Not chosen:** To take the reprieves' lock off the disk. Freeing may not pass evidence that is not synced, so it would wait all the same.
- **Also:** A failed write of the topology is tried again every second. Reprieves that a disk's error had left in memory until a restart are copied back. Each error begins their grace periods again, so the wait before a copy doubles each time, from a minute. A review found both by reading.
- **Tests:** `TestAHealerWhoseDiskHangsLeadsOnlyIfNoOtherCan`, `TestAnEditionIsTakenWhileTheDiskHangsAndKeptOnceItWorks`, `TestAStripeIsSuspectedWhileTheReprievesWaitForTheirDisk` and `TestReprievesGoBackToAFolderThatWorksAgain`.
- **Cost:** A sync every 5 s at each healer and gateway. Freeing stops for up to about 17 s before the standby leads.
