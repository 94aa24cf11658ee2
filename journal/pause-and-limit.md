# Pausing and limiting repair

**The problem.** `regrow budget` covered only the links. Profile `local` heals a rack without them, so an operator who set 10 B/s saw it heal at full speed.

**Where to hold it back.**

| option | for | against |
|---|---|---|
| a rate on each node's disk queue | exact for each disk | 300 nodes must be told; batches would sit in workers' memory and time out |
| fewer jobs at a time | no new state | not a rate: one job can fill ten disks |
| **the core sends batches no faster** | one number in one pure function; the order of urgency stays | the rate is exact only over a few batches |

The limit counts bytes installed, because `remaining_bytes` and `bytes_per_second` do. So the operator can copy a figure from `status`, and the time left is a division.
The core keeps how many *bytes* it is ahead. A time before which nothing may be sent would be simpler, but one batch at 10 B/s would then hold repair up for days after the limit was raised.

**A pause is more than a limit of nothing.** Paused jobs would keep the site's places, and a node that restarted would stay `catching-up` behind them. So they give their places up.

**Danger.** Someone who pauses on Friday cannot know what fails on Sunday, so a job with a margin under 2 ignores both. That is the margin at which repair already stops waiting for helpers.
The first draft used the schedule's `Urgent`, which leaves unverified slots out. Many nodes back on old copies of their disks would then have stayed paused, with the newest stripes short of fragments.
A link's budget still holds in danger: it is a share of something that others own.

**One command.** `budget` became `repair limit --links`. It gets no warning, since it is a lasting setting with a default in the cluster file.
A backup keeps limits but not a pause, which nobody would want back with a restore.

**What failed.** At first the time left was the larger of the usual estimate and bytes over limit. Under a low limit the estimate sees a batch only now and then, and was 1.62 times
too long (measured, in virtual time). While the limit is what holds repair back, the division alone now counts. The same first run measured 0.795 of the limit over 20 s: one fragment
was 4 s of it, so that window held four or five, and could not tell 0.8 from 1. It is now 48 s, with the same bounds.

**Measured**, with a rack of profile `local` lost and a limit of 500 kB/s: repair ran at 0.998 of the limit in virtual time, and 0.995 on real processes.
