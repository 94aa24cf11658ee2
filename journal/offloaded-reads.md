# Reads of lost fragments, decoded in other sites

**Problem.** A range of a lost fragment reads ten disks of its site. When a rack dies, that more than doubles the site's reads, on the very disks that repair is waiting for.
The other three sites can decode the range instead, from 30 disks that have time. But a reader in the damaged site then takes three times the range over the links, and any other reader twice and not once.
Bytes between sites are the main number, and promise 5 leaves 0.02 for each byte rebuilt.

**Projected**, by `regrow bench project --scenario rack --load tidewater`, one run each. Only the allowance differs.

| may spend, for each byte rebuilt | a read may take, of what is left | heal, h | until none lacks two, h | spent |
|---|---|---|---|---|
| nothing | | 36.5 | 24.1 | 0 |
| 0.01 | all | 34.5 | 22.7 | 0.007 |
| 0.01 | a quarter | 34.3 | 22.2 | 0.007 |
| 0.01 | a sixteenth | 34.2 | 22.3 | 0.007 |
| **0.015** | **a quarter** | **34.0** | **21.9** | **0.009** |
| no limit | | 33.8 | 21.9 | 0.010 |

So a rack of 600 TB heals 2.5 hours sooner for about $110. The projection puts sampled reads before the gateways' own `Allowance`. It assumes that no offloaded read has to be repeated.

**How the bound is kept.**

| option | |
|---|---|
| Offload always | Under `tidewater` it would do. But the bytes grow with the load, and a paused repair would have no bound at all. |
| An advance on what is left to rebuild | It would help most at the start, when most is lost. But if the rack comes back, nothing is rebuilt and the bytes are spent. |
| The healer grants bytes to gateways | It would use the shares of idle gateways too, but needs a new call across sites, and care when leaders change. |
| **Each gateway earns an equal share of the totals in the cluster map** | Gateways watch those already. A restart or a rollback earns nothing. The totals are about three seconds old, which matters only in a lab. |

A read is charged for all that it asks of other sites, and gets the usual plan's bytes back when it succeeds. Only its first round is offloaded, so a failure can waste no more than was paid.

**When not.** For one node, lost ranges add only 3% to the site's reads, so nothing is sent. Nor is it on disks that do not seek, from an overloaded gateway, or on to a site that is rebuilding several nodes itself.
Stripes without MACs are left out, since confirming three sites' sums would read the healing site three times.

**In a lab it hardly shows.** A heal there lasts 24 s, and about 80 reads are offloaded. These are from `regrow bench heal --scenario rack --disk hdd --load tidewater --data 64GiB` on a quiet 32-core machine,
old and new in turn, with an allowance of 0.01. The lab kept all the processors busy. No read failed or was wrong.

| seed | MB/s a disk, before → after | clients' share of the disks, % | read p99 when quiet and healing, ms | spent |
|---|---|---|---|---|
| 1 | 10.1 → 11.3 | 34 → 34 | 95, 141 → 98, 134 | 0.003 |
| 2 | 11.7 → 10.9 | 33 → 32 | 89, 121 → 97, 128 | 0.004 |
| 3 | 10.4 → 11.0 | 37 → 35 | 107, 130 → 105, 132 | 0.005 |
| 4, with two nodes slow | 10.0 → 9.3 | 36 → 35 | 103, 137 → 126, 183 | 0.005 |

Those differences are within the noise. In the last new run the machine was short of processors from the start. In virtual time, one pair of runs gave 12.0 → 11.5 MB/s, and a p99 of 78, 92 → 76, 88 ms.
Another pair had reads alone, one node of another site slow by 500 ms, and no limit on the allowance. It gave 14.3 → 15.6 MB/s, and a p99 of 60, 81 → 60, 78 ms. That heal took 6 s, and offloaded 40 reads.

**Wrong guesses.** That 0.01 would be plenty, since the whole heal needs no more. Lost data is rebuilt before lost parity, so the reads come early and the allowance is earned late.
And that waiting for the slowest of 30 disks would raise p99: the ten of a healing site are each in a slice of repair, and are no quicker.
