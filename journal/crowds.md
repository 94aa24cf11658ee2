# Chunks that wait for a crowd

**Problem.** An object of 256 KiB sent 4.1 times its size between sites until it was packed: three times as whole copies, and once more in its pack. The goal was 3. At 2,000 writes a second, each time is $330,000 a year.

| option | bytes | |
|---|---|---|
| Each site codes its fragments of a pack from its own copies | just over 3, computed | It misses the goal, and needs new calls. A pack is encrypted anew, so each site would have to make the same ciphertext. |
| Copies in three sites, and not four | just over 3, computed | The fourth site's reads cross a link, and recoding takes such volumes for an outage's. |
| Code every such object alone | 2.8, computed | A sync on 48 disks for each, and a read takes 29 accesses. |
| **Wait for a crowd while one is likely** | **2.8** | Taken. It needs no format. |

Objects that arrived together were already coded if they were 32 or more, with 4 MiB. But four stripes of copies go at once, so a steady stream never made such a crowd.
Now a bucket's objects wait for one if its last 32 came within 300 ms and had those bytes. If none forms in 400 ms, they go as copies.

**The rate alone is not enough.** Sixteen clients who each wait for their answer can send 160 objects a second, and would all stand still until the timer. So the gateway must also have 32 writes of that size under way.

## What it gains

One gateway took 167 PUTs of 256 KiB a second for four seconds, in virtual time, on modelled spinning disks: `go test -v ./test/sim/pack -run BusyBucket`. Each figure is one run, with the same seed. "Before" is the same commit with the wait turned off.

| | before | now |
|---|---|---|
| between sites for each byte: written, packed, in all | 3.02, 1.01, **4.03** | 1.17, 1.70, **2.87** |
| a PUT: median and 99th percentile, ms | 517, 759 | 382, 714 |

The first 32 objects go as copies, so longer runs gave less: 2.81 for six seconds, and 2.81 for eight at 250 a second.

**I expected slower PUTs, and they got quicker.** Twelve copies of each object had kept a few disks busy. On disks that take no time, the wait would show: half the time in which 32 come, or up to 150 ms on average.

## What it costs

- **Until it is packed, such an object is read like a packed one:** from two disks, with 0.75 of its bytes crossing a link unless the site has a cache. Two uncached reads of each object in its first hour would undo the saving.
- **Packing reads over the links.** One gateway packed 353 such objects a second, where an earlier run made 414 from copies. Eight would make 2,800, and the goal is 4,000. The limit is memory: the default lets two packs of 64 MiB be made at once, and each took about two seconds. Twice the `gateway_memory` allows four, which was not run.
- **A bucket that gives a gateway under 107 objects a second still sends 4.1 times.** That is so at the target's rate if it has over 18 gateways, or is spread over several buckets.
- `regrow plan` still bills all small objects as copies, so it errs on the dear side.
