# One seed gave two layouts

**Fixed.** `TestAFailureIsRepeatedByTheCommandThatItPrints` failed on some seeds, since a simulation did not lay out its volumes alike each time. The product was not at fault.

- **Found by:** a soak. With seed 88002, nine runs of twelve had one layout and three another.
- **Cause:** the logs first differed one second after the start. Every process had found its own site's etcd member without a leader, and was probing the others. Those are equally far, so they answered in one instant, and the scheduler chose whom each process used.
  That decided which healers led, and so whose random numbers placed the volumes.
- **Fix:** a simulation starts its etcd groups first, and the rest once those have leaders. Three seeds, with that one among them, then each gave one layout in twelve runs.
- **Test:** the same, with `REGROW_TEST_SEED=88001`. A seed still does not fix the order of goroutines after a fault.
- **Cost:** simulations no longer start their processes beside a group's first election. Labs and power cuts still do.
