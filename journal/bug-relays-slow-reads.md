# Relays slow the clients' reads

**Fixed.** `TestClientsGoBeforeARelaysSums` showed it, in 2 runs of 16.

While a site is rebuilt, relays share the links between the survivors with reads. The test gives repair half of each link and the reads about 40%, and allows the median read 1.5 times its usual time. No read fails, and the clients keep their rate.

| in virtual time | rebuilt by the end of the reads | on a link between survivors | the median read, beside that before |
|---|---|---|---|
| before a pass took in targets that return | 36 and 72 MB | 17 to 21 MB | 1.10 to 1.46, in five runs |
| since | 82 to 86 MB | 23 to 24 MB, which is the budget | 1.31 to 1.51, in 16 runs |

So repair now uses its whole budget, which it did not when the limit was set. And each of a site's gateways held repair back only for the reads that it served itself, so the other went on sending.

Now gateways tell the link's owner of their clients' bytes, and it has one gate at the link's whole rate.

| in the same test | rebuilt | the median read | runs |
|---|---|---|---|
| before | 86 MB | 1.50 | 1, beside the 16 above |
| all repair passes both that gate and its gateway's own | 78 to 82 MB | 1.08 to 1.10 | 4 |
| **sums for relays pass that gate in the place of their gateway's** | 70 to 84 MB, and 80 at the median | 1.17 to 1.25 | 15 |

The first variant is better for reads. But on paper two gates in a row cut the tenth of a full link that repair is promised, and it changes the pace of every repair, which was not measured.
The chosen one costs the rebuild about 5% while reads take 40% of the links, and a call inside the site for each of the clients' transfers. Sums on a link with no budget are paced as before.
