# The heal's benchmark charged recoding to repair

**Fixed.** `regrow bench heal` reported about a byte between sites for each byte of a rack's heal in which repair had sent none.

- **Found by:** a tester (a model), who explained a figure of 0.988 with it.
- **How it showed:** a site was late while the benchmark stored its data, so some objects went to three sites. They were recoded during the heal.
- **Cause:** the benchmark took the idle rate and the clients' bytes off the link meter, and called all the rest repair.
- **Fix:** it also takes off what the gateways count as packing and recoding, in the quiet phases too, and reports that as `meter.recoding_bytes`.
- **Test:** `TestRecodingIsNotChargedToRepair` in internal/testbed/bench.
- **Cost:** the figure relies on one more counter of the gateways. Recoding's calls to the catalog still count as repair.

Two more of its figures misled. The processor time of the heal's second half (`warm`) is gone: in a short heal 98% of the pieces had been sent when half was rebuilt, so it gave 5.6 s/GB where long heals give 13 to 16.
And a heal that fits in its workers' memory is one wave, which is all start and tail. The report now gives `waves`, and says when there were too few (`TestAHealThatFitsInItsWorkersMemoryIsCalledShort`).

**Not explained:** with `--disk hdd --dense --data 24GiB` on a machine's own disk, the benchmark has ended in "context deadline exceeded". We had no room to repeat that. A guess: modelled disks pass no syncs on, so tens of gigabytes are dirty, and the real syncs of etcd and the ledgers wait behind them.
