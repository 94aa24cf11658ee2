# Parts that keep arriving starve an abort

**Open.** AbortMultipartUpload can get 503 from a sound cluster. Nothing is changed, and it succeeds once the parts stop. 0.2.0 does not have this.

- **How it showed:** Beside 4, 16 and 32 clients that sent small parts without pause, an abort got 503 after 9.7 s, took 7.3 s and took 0.2 s, in one run each. 0.2.0 took 0.2 s at most.
- **Found by:** following a lead from a test on real processes.
- **Cause:** An abort commits only if no part has landed since it looked, so that [one that was given up](bug-late-suspend.md) cannot end an upload that has gone on.
- **Test:** `TestAnAbortEndsAnUploadWhosePartsKeepArriving` in internal/meta/catalog.
- **What a fix needs:** Parts that give way to an abort that has lost a round. To drop the comparison from later tries would let those undo acknowledged parts. No fix was tried.
