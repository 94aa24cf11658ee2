# A cache on the gateways' SSDs

**Problem.** By `regrow plan`, reads between sites were 82% of Tidewater's bill. The [cache in memory](cache.md) holds 128 GiB a site, of petabytes.
Tens of TB take most of that bill off, but they hold billions of 16 KiB blocks, and take days to fill, so they must outlast a restart.

## Where the index goes

Only the last row was built. The others' figures are arithmetic, for 30 TB.

| option | memory | a start after a power cut | |
|---|---|---|---|
| A log of segments, and an index of blocks in memory | 29 GB at 16 bytes each | reads every segment's footer | Popular blocks are written again at each turn of the log. |
| The same, by megabyte | 0.5 GB | the same | A range of 350 kB must fetch 1.35 MB, or leave holes. Small objects bring the 29 GB back. |
| A file for each extent | none | must walk the files, to know how full it is | An inode for each Zarr chunk. |
| Pebble | its indexes and filters | replays its log | Compaction multiplies the SSD's wear, and corruption is fatal to it. |
| **Sets of 511 slots, each with its directory in front** | none | nothing to do | One more read of 8 KiB for each 256 KiB. A block competes only within its set. |

**Checks.** The blocks' own MACs would do for what 0.2.0 writes, but 0.1.1 keeps them in a table, and 0.1.0 has none. So the cache seals each slot itself, with AES-GCM and a key for
each extent. Then no order of writes matters, and the disk holds no plain text. A slot has room for a trailer of 100 bytes, where today's has 10.

**Writes are part of the read.** A queue would take them off its path, but needs memory for whole stripes, and a block would be in neither place for a while. The page cache is queue enough,
and the limit of 1 s that a hung disk needs anyway covers writes too.

**A fetch ahead of a job** was first to count as several reads. But then it is refused by a cache full of popular blocks, which is when it is wanted. So a tag has a time until which it is held.

## What bounded memory costs

Popularity is the memory cache's sketch, with one count for each MiB, and saved to the disk. `missesUnderZipf` in the package's tests runs the real policy on directories in memory, with Zipf 1.1 and a tenth cached.
We shrank the sketch to the share that 256 MiB is of a larger cache. The figures are the share of blocks missed, in one run each.

| counters | 1,000 images, ranges of 350 kB | 200,000 chunks of 256 KiB |
|---|---|---|
| the best possible cache | 0.232 | 0.100 |
| plenty | 0.240 | 0.121 |
| as for 8 TB a gateway | 0.247 | 0.139 |
| as for 32 TB a gateway | 0.286 | 0.163 |

So sets cost little, and a crowded sketch more. Raising only the lower of a key's two counters gained less than we had guessed: before it, the last two rows were 0.249 and 0.140, and 0.296 and 0.169.

## Result

    regrow bench serve --nodes-per-site 12 --workers 4 --seed 1 --scrub-rate 1kB --audit-every 1h \
        --disk-cache 215MB --data 4GiB --object-size 1MB --read-rate 300 --warmup 200s --duration 60s

That is Zipf 1.1 over 4,295 objects, with a tenth of them in each site's two caches, and none in memory. By the link meter, **0.153** crossed for each byte read, where the goal was 0.15.
With no cache, and a quarter of the data, it was 0.771. These are single runs, in which no request failed. The figure depends on the [number of objects](cache.md#what-any-cache-could-do):
three quarters of the misses above would be 0.18 for 1,000 images, and 0.09 for 200,000 chunks.

It has not run on a real SSD of terabytes. In these runs the page cache held all of its files.

## When its disk goes wrong

| the disk is | what happens |
|---|---|
| damaged, an old copy, or another cluster's | Each block is encrypted and authenticated with a key that follows from the root key. One that does not open is fetched and written again. |
| slow or hung | A read waits at most 1 s to find its blocks, and 1 s to store them. While any call is overdue, reads leave the disk alone. |
| failing or read-only | Reads go on without it, and the gateway logs that once a minute. |
| nearly full | The cache stops growing when less than a twentieth of the file system is free, or 20 GiB if that is less. |
| emptied or replaced | It fills again, with no restart. |
