# Unit tests and labs that could fail by chance

About one test failed in each full run, and never the same one. This entry has the causes outside the simulations.
[An earlier one](occasional-failures.md) has the first search.

## The race detector crashed

`go test -race ./internal/ledger` once ended with `ThreadSanitizer: CHECK failed ... slot_locked`, and no stack.

In Go 1.26 a `synctest` bubble has one detector context for all its timers. But a timer that is already due is fired by whichever goroutine sets or reads it, so several threads may use that context at once.
Go's issue 78156 reports such crashes. Sixteen goroutines that each wait for 2,000 such timers give the same message, or a SIGSEGV, or a spoilt heap. Any of the 26 packages that use `synctest` could meet it.

| option | crashes or hangs | |
|---|---|---|
| as it was, on 2 and 8 threads | 21 of 30 | |
| one thread | 0 of 15 | It would starve the tests with real timers in the same packages. |
| a context for each thread, as real timers have | 0 of 30 | The detector would then see an order between two timers only when they share a thread, so its reports would depend on chance. |
| **a lock around the bubble's context** | 0 of 90 | The detector sees the same order as before. Go's own tests of `synctest` and `context` pass. |

The last two change the runtime. `test/detector/flags` makes the change in a copy of one file, which the compiler takes as an overlay, in tests with the detector only.
