# Relays slow the clients' reads

**Open.** `TestClientsGoBeforeARelaysSums` shows it, in 2 runs of 16.

While a site is rebuilt, relays share the links between the survivors with reads. The test gives repair half of each link and the reads about 40%, and allows the median read 1.5 times its usual time. No read fails, and the clients keep their rate.

| in virtual time | rebuilt by the end of the reads | on a link between survivors | the median read, beside that before |
|---|---|---|---|
| before a pass took in targets that return | 36 and 72 MB | 17 to 21 MB | 1.10 to 1.46, in five runs |
| since | 82 to 86 MB | 23 to 24 MB, which is the budget | 1.31 to 1.51, in 16 runs |

So repair now uses its whole budget, which it did not when the limit was set. By reading, clients do not go first strictly: each of a site's gateways holds repair back only for the reads that it
serves itself, so the other goes on sending. That is not tested. A fix would have one gate for each link see all of them.
