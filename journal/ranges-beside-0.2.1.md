# Ranges, beside 0.2.1

**Problem.** [The figures of 0.3.0](figures-of-0.3.0.md#serving-beside-021) had ranges 15% slower than in 0.2.1, by the medians of three noisy runs.

**It does not repeat.** 0.2.1 and da13f3c7 ran in turn on a quiet machine of 32 cores, each in a new lab on a tmpfs, with its own defaults and `--link 0 --rtt 0`. So the later one encrypts, and makes spares. After 2 GB of images were written, 32 clients read ranges at random for 6 s a row, and checked every byte.

| a second; the servers' processor time in ms | 0.2.1 | da13f3c7 |
|---|---|---|
| 64 KiB to 1 MiB, just after the writes | 2,844, 2,885, 2,840, 2,257; 7.5, 7.1, 7.3, 8.2 | 3,091, 3,128, 3,162, 1,495; 6.6, 6.6, 6.5, 10.5 |
| the same, 12 s later | 2,830, 3,076, 2,828, 2,582; 7.1, 6.7, 7.1, 7.7 | 3,008, 3,220, 3,141, 1,214; 6.7, 6.4, 6.5, 11.3 |
| 1 to 8 kB | 5,044, 5,571, 5,457, 5,363; 3.9, 3.6, 3.6, 3.7 | 5,207, 5,328, 5,204, 1,833; 3.8, 3.7, 3.8, 7.3 |
| 4 to 8 MB | 385, 403, 416, 390; 59, 57, 55, 57 | 515, 514, 503, 247; 43, 43, 42, 65 |
| seconds for which the host withheld the processors | 23, 5, 17, 69 | 16, 7, 13, **369** |

In the three pairs that the host left alone, the usual ranges are 5 to 11% faster, the tiny ones are within 5% either way, and the long ones are a quarter faster. The fourth pair shows what a starved run looks like: half the rate, and 11 ms a range. Two of 0.3.0's three runs had 11 and 12 ms, and their hosts withheld up to 337 s. So the 15% was probably the host.

**Our wrong guess** was that spares, which are made just after the writes, took the processors. The first two rows are alike.

Nothing was changed. A gateway's profile for ranges is flat: system calls are 16%, and no function of ours has 1% of its own.
