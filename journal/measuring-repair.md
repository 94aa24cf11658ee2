# Metering repair while clients use the same links

The promise is 0.02 bytes across the links per byte rebuilt, for a profile whose optimum is zero. One node of a 2 GiB lab
holds about 55 MB, so the allowance is 1.1 MB. In the same seconds, 400 range reads a second move over 800 MB.

## Options

1. **Stop the clients.** Exact, but it is not the main job. It stays available: `--read-rate 0 --write-rate 0`.
2. **Trust repair's counters.** They cannot see requests, TLS or etcd, and the product would be marking its own work.
3. **Meter a second, unloaded failure.** Kept in reserve, and not needed.
4. **Subtract the clients.** Chosen. The gateways count the clients' payload, degraded reads included. What a request costs
   beyond that is fitted while the cluster is quiet. All that is left is charged to repair.

The counters and the meter cannot be read at the same instant, and at 130 MB/s a skew of 10 ms is the whole allowance.
So each phase starts and ends with no request under way. Status is polled at the same pace in every phase, which makes it
part of the idle rate. The fit is made twice, and the difference is reported as `noise_bytes`.

## Does the subtraction hold?

`regrow bench heal --data 2GiB --seed 1`, one node, on a machine that was very busy with other work:

| profile | clients' bytes | meter, loaded | noise | meter, no clients | counters |
|---|---|---|---|---|---|
| `local` | 826 MB | 0.0007 | 0.0006 | 0.0005 | 0.0000 |
| `mbr` | 1,364 MB | 1.002 | 0.013 | 1.004 | 1.000 |
| `mbr`, another run | 1,658 MB | 0.984 | 0.008 | | 1.000 |

We expected it to be too noisy, and it mostly is not. In both `mbr` runs reads failed (190 and 2,079); in the one that we
looked into, the catalog did not answer for 5 s. A failed request does not cost what the fit says, and the last row is too
low by twice its stated noise. So quote the loaded figure only from a run with no failed request.

## Data

An object's bytes are AES-CTR under a key made from its name and the seed. It is seekable, so ranges are checked without
keeping anything. One core makes and checks 3.5 GB/s (`go test -bench . ./internal/testbed/bench/load`).
