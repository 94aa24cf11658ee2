# Making the codes fast

**The goal.** On one core, encode at a third of the speed of plain Reed-Solomon and rebuild at half, without writing
any SIMD. The yardstick is `klauspost/reedsolomon` with as many fragments, timed in turn with ours in one loop.

All figures are from `go test -run '^$' -bench 'Encode|Parities|Rebuild' ./code` on an AMD EPYC with GFNI, shared with
other work (load average up to 120 on 32 cores). Trust the ratios more than the speeds.

## Kernels

The library uses GFNI without goroutines only up to 10 inputs and 10 outputs, and cannot add to an output. So a
program is a list of such tiles, with partial sums between them, which also keeps it clear of the library's limit of
256 rows. The library handles the last bytes of a row with a call for each coefficient, so we compute the last 64
bytes again instead. Rows shorter than that are padded, or done by table.

Long rows are worked in strips. We guessed that 4 to 8 KiB, to stay near the first cache, would be best. It is not,
because each call has a fixed cost, including an 800-byte allocation inside the library:

| strip, KiB | 2 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| encode `mbr`, of RS, two runs | 0.31, 0.34 | 0.41, 0.44 | 0.51, 0.49 | 0.55, 0.48 | 0.52, 0.51 |
| rebuild `msr`, of RS | 0.43, 0.43 | 0.51, 0.55 | 0.58, 0.60 | 0.61, 0.61 | 0.76, 0.61 |

We took 16, which needs half the scratch memory of 32.

## Three things that were too slow

**`mbr` as one dense matrix** is 83 inputs by 37 outputs. It reached 0.38 of RS on 15 MiB and 0.32 on 1 MiB. It is
dense only because nodes store their parts weighted for other sites, which is what saves two thirds of a helper's disk
reads. Undoing that 3×3 weighting leaves three almost separate codes, and the encoder finds the little that they share
by rank. Now 0.50 and 0.40.

**`hybrid` in two passes**, the layers and then each site's parity, was at 0.29 to 0.34 for the arithmetic alone. In
one pass it is at 0.40.

**`local`'s parities from the decoder.** Running the general Clay decoder plane by plane was tidy, and fine on 15 MiB
(0.72). But it makes hundreds of calls whatever the size: 228 µs for 4 KiB, 586 µs for 64 KiB and 2 ms for 1 MiB. The
parities are now one product over whole fragments, plus the coupling terms in contiguous runs: 39, 65 and 252 µs. The
encoder and the decoder are now separate code, and every plan's check compares them.

## Where it stands

Medians of five runs, as a share of RS:

| | `rs` | `msr` | `mbr` | `hybrid` | `local` |
|---|---|---|---|---|---|
| encode 15 MiB, copying the data in on both sides | 0.77 | 0.57 | 0.50 | 0.50 | 0.68 |
| the same, in GB/s | 3.8 | 2.7 | 2.4 | 2.3 | 2.5 |
| the arithmetic alone | 0.55 | 0.43 | 0.37 | 0.40 | 0.55 |
| encode 1 MiB | 0.74 | 0.47 | 0.40 | 0.40 | 0.59 |
| encode 64 KiB | 0.71 | 0.23 | 0.16 | 0.15 | 0.54 |
| encode 4 KiB | 0.24 | 0.07 | 0.07 | 0.07 | 0.22 |
| encode 4 KiB, in µs | 18 | 77 | 71 | 73 | 39 |
| rebuild one fragment of 15 MiB | 1.0 | 0.65 | 1.2 | 1.7 | 2.6 |

Small stripes miss the goal: every profile at 4 KiB, and three at 64 KiB. There the time is the fixed cost of the
calls, about a hundred of them for `mbr`. At 2,000 such objects a second it is 8 to 15% of one core, so we left it.
We have not measured a processor without GFNI.
