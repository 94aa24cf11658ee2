# Pruning by the clock

Under the target's load a write took 400 ms, and pruning [cleared 2,650 marks a second](steady-hour.md#what-stands-in-the-way) where the load made 2,700. A page took eight writes in a row, so the busier the ledgers were, the slower it went.

Now it sends a write every 4 ms, whether or not the earlier ones have been answered, with up to 128 under way. Eight pages share one raising of the floor. Marks and entries of the log go in ranges of 500 rows, side by side, and each range begins at a row.

The real catalog pruned 30 s of that load in virtual time: 81,000 marks, 147,000 references and 120,000 entries. Reads took no time there, and nothing in it is random.

| a write takes | before, as a multiple of the load | now |
|---|---|---|
| 170 ms | 2.3 | 4.0 |
| 400 ms | 0.96 | 3.2 |
| 1 s | 0.38 | 1.7 |

The 0.96 agrees with the machines. What still follows the latency is four writes in a row for each 20 s of the load, and the bound of 128.

- **More writers** would have put more rows ahead of a client's change, all at once. Now at most eight writes leave together, where 32 did.
- **A bound of 512** would keep the rate at 2 s a write. But on a ledger too slow for the pace it would queue 63,000 rows, and clients are refused long before.
- **Overlapping the pages** would need the floor's list of spared writes from pages that are not finished. Longer steps change no condition.
- **The cost:** while it runs, pruning deletes up to 31,000 references a second on busy ledgers too, where it used to slow down.
- **If every object is packed four times,** the load takes about 106 of the 250 writes a second, by a sum.
