# How plans are found

**The problem.** A plan is needed for any losses, any unusable helpers, any pieces in hand and any prices. A recipe for
each case in the papers would cover few of these. And `local` has 1,920 data parts, too many for elimination on the
path of a read.

**The choice.** Two small solvers, and no recipes.

- *Across sites*, in one plane, there are at most 83 unknowns for ten fragments a site. Any basis of the rows on offer
  gives one way to write what is wanted, and a site need send only the rank of its share. We try a few dozen bases and
  take the cheapest. The only hint is to try the regenerating pieces first. Every figure of the design came out of
  this, and so did cases that it left open, such as 27 for a whole `mbr` site.
- *Inside a site*, the Clay decoder works on demand. For a range on a dead node it reads 15 parts for 1, 56 for 8, 104
  for 16 and 352 for all 64. With two dead nodes, 28, 96, 192 and 640.

Uncached, the repair of one fragment takes 0.1 to 1.3 ms, of three 1 to 6 ms, and a degraded range 0.2 to 1.4 ms
(`go test -run '^$' -bench Plan ./code`, on a busy machine).

**The check.** We first meant to check by rank. That would check the planner's algebra and not the programs that
run. So each plan is run on a stripe of random 8-byte parts, which a wrong linear map passes once in 2⁶⁴.

**The wire.** The program with which a gateway decodes one `local` fragment has 96 steps on 768 rows. Sent as it is,
that would be around a kilobyte with each request, on a billed link. A source instead says *what* to send, here in 11 bytes,
and the gateway derives the program. The longest usual source is 132 bytes and the longest helper 13. Nodes get plain
matrices, and build no code in order to help.

## What we got wrong

| guess | what happened | now |
|---|---|---|
| Pieces from all sites or from none is enough | With one dear link, `mbr` sent 5/3. | Pieces from the cheaper sites only: 4/3. |
| The reader's own site is free, so start with it | A degraded `hybrid` read took 17 parts from disks where 9 do. | Small reads also try the damaged site first. |
| Rotating the order of sites spreads the load | Over all double losses, `mbr` put 0.67, 1.33 and 1.00 on the three links, and `msr` 1.5, 1.1 and 0.9. The first of equal plans came from a side branch of the search, or won on a few disk reads. | The likeliest branch goes first, and a saving inside sites must exceed a fifth. A test holds the links within 10%. |
| `rs` should get the best plan too | It moved 2, so the yardstick was gone. | Its repairs fetch whole fragments. |
| A cache of 1,024 plans is small | Degraded whole-stripe reads of `local` took the heap to 123 MB. | Caches are bounded in bytes: 24 MB in the same run. |
