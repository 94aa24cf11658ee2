# One site's clock

**The problem.** Healers 30 days ahead aborted a live upload. A site two days ahead left the catalog's floor in the future, and writes
failed everywhere. Going through every reading of the clock found more of the kind:

| where | with a wrong clock |
|---|---|
| The audit's cutoff, and the pruning of holds | ahead: writes under way are buried |
| The follower of the log | ahead: a replaced version is freed under its readers, and the log is trimmed before others have read it |
| A gateway's date on a blob or an upload | behind: the *right* healers expire it, or the floor refuses it. Ahead: it later lifts the floor, and wins a restore against newer versions |
| The date of a backup, or of a group's token | ahead: a restore does not read again the stripes that straddle it, and misses small objects |
| The floor that a restore sets | ahead: writes fail until then |

## Options

These were weighed, not built. *Guarding each use* fixes the healers, but not a gateway that dates wrongly. *A logical time in etcd*, advanced by
monotonic clocks, orders things but gives no `Last-Modified`, and costs a read on every write. *Stopping a process that is skewed* turns a wrong clock
into the loss of a site.

We chose to **agree on the time**: the median of one clock from each site. It is one mechanism for every row. A process within 5 s of the median uses its own
clock, so a healthy cluster behaves exactly as before. Between readings the monotonic clock carries it, so a step during a partition changes nothing.
Two votes decide only if they are alike, and a gateway that has no agreement yet dates nothing.

The median cannot help if most sites are wrong together. For that, a gateway that has been refused by a floor dates its next blobs just above it.

## Evidence

`TestOneSitesClockExpiresNothingAndStopsNobody` steps one site through +2 days, +2 days and 7 hours, +30 days, -30 days and back. With the median
switched off it fails at the second step, with a 503 for a write that was "given up".

That test injects only the clock that we chose to read, so it could not show a use that we had missed. So we also built the binary with a `time.Now`
that adds an offset from the environment, and restarted one site of a lab 30 days ahead: nodes, etcd members and all. The upload survived, `status`
named the skew, and after the site was put right each of the four gateways took a write at the first attempt.

The token's date was a late find. It came with the fence, while this was being written, and its comment said that safety never depends on it.
