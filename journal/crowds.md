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
