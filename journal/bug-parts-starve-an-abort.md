# Parts that kept arriving starved an abort

**Fixed.** AbortMultipartUpload and CompleteMultipartUpload could get 503 from a sound cluster. 0.2.0 has this only for completions.

- **How it showed:** Beside 4, 16 and 32 clients that sent small parts without pause, an abort got 503 after 9.7 s, took 7.3 s and took 0.2 s, in one run each. Beside 4, a completion got 503 after 15 s.
- **Found by:** following a lead from a test on real processes.
- **Cause:** Both commit only if no part has landed since they looked, so that [one that was given up](bug-late-suspend.md) cannot end an upload that has gone on.
- **Fix:** A try that loses to a part opens a round, in one of the rows that hot keys use (`meta/catalog/ending.go`). No part that looked earlier lands in it, and the others wait up to 1.5 s. Every try still compares the parts, so only fairness depends on the round or on a clock.
  A first round lasts 0.5 s. If a try loses even in a round, the next lasts 5 s, and a part that has waited in vain gets `SlowDown`.
- **Tests:** `TestAnAbortEndsAnUploadWhosePartsKeepArriving`, and the others in meta/catalog/ending_test.go.
- **How it was attacked:** On real processes, beside 4, 16 and 32 clients at four gateways, aborts took up to 0.4 s and completions 0.7 s, and no part got 503. A unit test gives an abort up in its round, also with a clock that is an hour wrong, and lets it land after a later part.
- **Cost:** A part reads and compares one more row. After an abort that lost to a part and was then given up, parts wait 1.5 s once. If it lost twice, they may get `SlowDown` for 5 s.
- **The same elsewhere:** [the delete of a bucket](bug-parts-starve-a-bucket-delete.md), and [changes beside settings](bug-settings-starve-changes.md).
- **Left:** [parts that come through a gateway of 0.2.0](bug-old-gateways-parts-starve-an-abort.md).
