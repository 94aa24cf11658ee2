# One cache for a site

**Problem.** With Zipf 1.1 and a tenth of the data cached, under 0.25 bytes should cross between sites for each byte read. We had
measured 0.52 with 36 objects of 60 MB, and 0.29 with objects of 2 MB, both with one gateway a site. With the default two, and the
same memory between them, the first was 0.585.

## What any cache could do

A quarter of each stripe's data is in the reader's site, so a miss costs 0.75. The best cache knows the popularity and holds the top.
Offsets are uniform, so only the number of objects matters, and not their size.

| objects | two caches of a twentieth | one of a tenth | one of a tenth, of only what the site lacks |
|---|---|---|---|
| 36 | 0.464 | 0.356 | 0.309 |
| 100 | 0.373 | 0.280 | 0.243 |
| 269 | 0.303 | 0.226 | 0.195 |
| 1,074 | 0.232 | 0.172 | 0.148 |
| 1,000,000 | 0.082 | 0.060 | 0.052 |

So 36 objects cannot reach 0.25, and that is the benchmark's doing. The way from 0.585 to 0.309 was the product's.

We suspected etcd's traffic. But a linearizable read sends [about 1 kB](etcd-latency.md), and a range is 350 kB: 0.003. With no cache a
read costs 0.81 and not 0.75, and by our sums 0.035 of that is rounding out to the 16 KiB blocks that have checksums. We left both.

## Which blocks to keep

The cache was otter's W-TinyLFU, by block. An image has 3,700 blocks, and at the edge of the cache each is read once in gigabytes, so its
count is mostly noise. We simulated one site, and show the share of blocks missed: in a first spell of reads and a second, and then in
two more after other objects have become the popular ones. The best possible for images is 0.321.

| a block is worth | 200 images, uniform ranges | the same, with Zipf over their tiles too | 50,000 objects of one block |
|---|---|---|---|
| what otter says | 0.409, 0.353; 0.522, 0.377 | 0.206, 0.163; 0.318, 0.198 | 0.175, 0.142; 0.231, 0.174 |
| its count | 0.401, 0.349; 0.503, 0.365 | 0.205, 0.165; 0.281, 0.179 | 0.174, 0.143; 0.205, 0.152 |
| its extent's mean, unless its count is over twice that | 0.367, 0.328; 0.511, 0.357 | 0.209, 0.188; 0.342, 0.207 | the same |
| **its count plus its extent's mean** | 0.374, 0.334; 0.502, 0.356 | 0.201, 0.169; 0.309, 0.188 | the same |

The third row was our first choice. It is best on the benchmark, and clearly worse than otter once some tiles are hotter than others,
as real ones will be. The sum is near the best in each column. Counts halve while ten times the cache's size is read. At twenty, it followed a
change more slowly than otter (0.396 against 0.372). At five, small objects suffered (0.153 against 0.143).

It has no room set aside for what is merely recent. A new object crosses a few times before it beats the coldest that is kept.

## Where to keep them

| option | |
|---|---|
| Route clients by key | Needs a load balancer that knows S3, and fails silently without one. |
| Ask every other gateway before crossing | Calls grow with the gateways, and hot blocks are still held by all. |
| A keeper for each megabyte | Evens out better, but cuts a whole stripe into 16 reads, which send 0.75 where one sends 0.667. |
| **A keeper for each stripe**, by rendezvous hashing | One more hop inside the site, for reads that need another site's bytes. One gateway serves all of a hot stripe. |

The keeper fetches only the holes, in at most 16 runs, and reads that miss the same block share one fetch. Blocks keep their checksums
until they reach the gateway with the client, so a wrong keeper is found out like a wrong node.

**When to give up on a keeper** we got wrong twice.

1. After 0.5 s, or longer if calls usually took longer, and then shun it for 5 s. On busy cores keepers were shunned again and again.
   The 60 MB figure was 0.431 and 0.400, and the first run's warm-up fell so far behind that 7,278 requests failed.
2. After 1 s, and shun it only if it has answered nobody. That gave 0.360, and 0.204 for 2 MB, but there 3,885 requests of the warm-up
   failed. Offered twice what the cores could serve, it sent 0.543 and 0.547, where a build with a limit of a minute sent 0.351 and
   0.334. The timeouts had a busy site read things twice.
3. When it fails a probe, as with gateways of other sites, or after 30 s. Under the same overload that sent 0.470, probably because probes fail there too.

So a paused keeper holds reads up for at most 2.5 s, once. One that is slow, but answers its probes within 2 s, slows its stripes' reads.
Under that overload every build failed some reads, 7 to 241 of 7,000: gateways shed no load.

## Result

    regrow bench serve --nodes-per-site 12 --workers 4 --seed 1 --cache 107MB --read-rate 200 --warmup 90s --duration 60s --object-size S

| objects | before | after | the best possible |
|---|---|---|---|
| 36 of 60 MB | 0.585, with the same number of reads at 300 a second | 0.359 | 0.309 |
| 269 of 8 MB | | 0.236 | 0.195 |
| 1,074 of 2 MB | 0.295 | 0.178 | 0.148 |

These are single runs, in which no request failed. Each is about a fifth above the best. At that distance, objects of 60 MB would pass 0.25 at
about 200 of them, or 12 GB, after some minutes of warm-up. We have not run that.
