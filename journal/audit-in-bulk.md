# The audit, in bulk

**The problem.** The audit asked the catalog about each stripe: its marks, its references and their owner. Counted on 400,000 stripes and scaled
to 600 million a day, that is 20,826 reads a second in each site. It also began again with each leader, in a random order.

A volume's list is in the order of ids, and so are the catalog's references. But many volumes are open at once, so one volume's page is a thin slice
of a wide range.

| option | why not (by reasoning; only the last was built) |
|---|---|
| A range read for each page of a volume | It reads each reference once for every volume that was open then. |
| A Bloom filter of all live stripes | About 750 MB, and it cannot be resumed. |
| A digest for each volume, from a scan of the objects | Writes and deletes during a day's scan make most volumes differ. |
| An index by volume in the catalog | A key for each stripe, in transactions that are limited to 128 operations. |
| **Merge all volumes' lists, and compare ranges** | The place is one id. Pages start at 64 entries and grow only for volumes that the sweep is passing through, so the waiting ids stay near 36 MB. |

A reference does not prove that the owner still lists the stripe. The log says when it lets go, except if a gateway dies just after an unexpected
overwrite. So one blob in 64 is still asked about in each pass, in turn. That sample is nearly all of what remains:

| `go test ./internal/healer/reclaim -run - -bench Audit -benchtime 1x` | reads/s at full size | calls/s | time for 400,000, on a loaded machine |
|---|---|---|---|
| stripe by stripe | 20,826 | 326 | 9.9 s |
| in bulk | 321 | 12 | 1.9 s |

Reads fell 65 times but time only 5 times, since etcd still passes over every reference. The benchmark has 12 volumes and one object to a blob.
Small objects that share a stripe have a reference each, so they make the ranges longer. Nothing was run at full size.
