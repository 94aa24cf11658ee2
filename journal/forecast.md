# What `regrow plan` says, and how it draws

## Figures from plans, not from formulas

The traffic of each profile has a closed form, and typing it in would have taken ten lines. Instead the forecast
asks package `code` for a real plan for every count of losses in every site, and counts the rows that each site
would send and the parts that each helper would read. That takes about a second, and it showed three things on
its first run that a formula would have hidden:

- `rs` came out at 2 / 4 / 7, not 19 / 20 / 21. The planner added pieces up inside each site for every profile,
  so the yardstick had become its own fair rival.
- I worked out a rack's heal with `mbr` by hand as 1.25 spread over three links: 21.4 hours. The forecast said 25.8.
  A second loss needs only two of the three other sites, and at equal prices a plan always picks the same two.
  So two links carry 0.5 of what is rebuilt and the third 0.25.
- With one link at 50 times the price, `mbr` went round it for 5/3, where I had expected 4/3.

All three were mended in the planner. The forecast now averages a few patterns of each loss, and gives 21.5 hours.

## The cheapest profile depends on a number that nobody gave us

Tidewater, the archive in [deploy/cluster.yaml](../deploy/cluster.yaml), states peaks, not yearly volumes.
A year of its peak writes would be 158 PB, sixteen times the archive,
so the forecast assumes that the archive's size is written once a year, and says so. Then `hybrid` costs $1,070,398
and `local` $1,076,054: 0.5% apart. `local` stores 2.7% more, but a write sends 1.0 between sites against 1.05.
With twice the writes, `local` is the cheaper. So the recommendation does not go by the bill, which a guess decides,
and the text says plainly when another profile is cheaper.

## What share of a disk repair gets

My first model gave repair half of each disk, as it has half of each link. `local` then took 33.6 hours for a rack,
over the target of 24. But that is not what nodes do: clients go first and repair takes the rest. At Tidewater's
peak, clients use under a tenth of the disks. The model now does the same, and gives 18.4 hours. The disks' speed is still an assumption
(200 MB/s), and for `hybrid` and `local` it is the one that sets the time.

## Seeks and clients

That model counted bytes alone, and so thought that clients use a tenth of the disks. Now a disk's time goes on accesses of 8 ms too.
A read costs one for each fragment that its plan touches, and a write two for each fragment. Degraded reads are planned as well, and dwindle as the heal goes
on. Repair has the time that is left, and pays a seek for each run, and after each slice in which a client came. A helper costs its whole
slot, even if it sends half. All figures are modelled, for `local` and 12.8 TB on a node (`regrow plan`):

| | clients' share of the disks, all well and with a rack lost | one node | a rack | a rack, no clients |
|---|---|---|---|---|
| bytes alone | under 10% | 30 min | 22.1 h | |
| with seeks, and stripes of 16 MiB | 46% and 81% | 2.3 h | 5.2 days | 26.2 h |
| with an image in one stripe | 22% and 47% | 80 min | 2.1 days | 26.2 h |
| and slices of 4 MiB, and ten helpers for one loss | the same | 72 min | 46.6 h | 25.3 h |

With no clients, and before the last row's changes, `regrow bench project --holds 12.8TB` gave 28.4 h for a rack, where this gave 26.2. For one node it
gave 1.8 h, where this gave 55 minutes. The forecast spreads work evenly over the disks, and one node's few hundred volumes probably do not.
It also knows one size of object, so small objects and uploads in parts are not in it.

## 87% is too kind

40 of 300 nodes fit on the other 260 only below 86.7% full. Repair leaves 2% of each disk free, which makes it
84.9%, just under the 85% at which writes stop. Tidewater's 9.6 PB would fill 85.5%. The forecast warns of both.

## Drawing

Every one of 1,200 nodes runs this binary. A small program that uses `net/http`, with and without each choice
(`GODEBUG=inittrace=1` for the second column):

| | binary | allocated at start |
|---|---|---|
| no plots | 8.5 MB | 40 kB |
| gonum/plot | 16.9 MB | 333 kB |
| our own layout, with x/image to fill shapes and set type | 9.4 MB | 41 kB |

So at first we laid the panels out ourselves, in 364 lines with a rasteriser and a search for free places for labels. That was
code to keep that is not our idea, and it has since been replaced with gonum/plot. go-analyze/charts was the other candidate, and
was not tried. Measured on the real binary, and on an idle node of a lab (`/proc/PID/smaps_rollup`):

| | binary | resident | of that, the node's own | proportional share |
|---|---|---|---|---|
| our own layout | 71.3 MB | 59 MB | 10.3 MB | 11.1 MB |
| gonum/plot | 78.7 MB | 65 MB | 10.3 MB | 11.3 MB |

The growth is pages of the binary, which the nodes of a machine share.

The library does not keep labels apart, and three points lie almost on top of each other. So a profile is now a shape and a colour,
and each failure has a row of its own. The first picture had three faults that no test saw: ticks at 1.43, 1.53 and 1.62, titles
at different heights (from `plot.Align`), and a legend that ran into its own samples in a browser that lacked the library's font.

The vertical scale is a square root: a linear one flattens everything under Reed-Solomon's 19, and a logarithmic one has no
place for zero, which is the point of `local`.

## One model

**Problem.** For a rack under the peak, `plan` said 47 hours and `bench project` 372. Each had its own disk and its own load, and only one knew of small objects.

What a request costs a disk, and how fast repair streams in the time that is left, is now package `disktime`. `plan`, the projection, the testbed's disk and the benchmarks' load all take it from there.
The time left in `status` counts work in its units, but [divides by a measured rate](time-left.md): a running cluster knows its clients better than any model.

We could have had `plan` run the projection. That takes half a minute for each profile and loss, and there are 28. So `plan` spreads the work evenly, and multiplies by two factors for the busiest disk,
1.3 for a node and 1.1 for a rack ([now 1.04](order-of-jobs.md#the-length-of-a-slice)). **They are fitted** to the projection of this one cluster, 80% full and under its file's peak (`go test -tags projection ./test -run ThePlanAgrees -v`):

| | projected | `plan` ÷ projected |
|---|---|---|
| a node of 12 TB, with no clients and at the peak | 56 and 88 min | 1.03 and 1.02 |
| a rack | 22.9 and 46.4 h | 1.00 and 0.99 |

The file's peak is heavier than the benchmarks' `tidewater`: all its reads are of 1 MB.

**With a site out**, a quarter of the ranges read 30 disks each. `plan` says that 44% of the peak then keeps the other disks under 70% busy, beyond which we assume that clients queue. That is modelled only.

**The bill for reads** was $148,500, from a guess that the archive is read once a year, in a file that says 9,000 reads of 1 MB a second. It is now $4.26 M, unless `read_per_year` says otherwise.
The shipped cache, 137 GB in a site, would save $2.6 M of that if popularity follows Zipf 1.1, allowing for [a fifth more misses than the best cache has](cache.md#result). With even popularity it saves nothing,
and the file cannot tell us which holds. So the bill leaves it out, and the advice gives the figure.
