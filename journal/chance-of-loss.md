# Stating the chance of loss

**Problem.** `regrow plan` said what a code survives, but not how likely it is to meet more. Nobody could weigh spares, a faster heal or a fuller site against each other.

| option | why not, or why |
|---|---|
| The usual Markov chain of one stripe, with independent deaths | It gives dozens of nines for 48 fragments. Every real way to a loss here needs a site and a burst. |
| Sample layouts and failures, as the spike for the spares did | It takes seconds, and gives a slightly different figure for each edit of the file. |
| **Count the volumes in each state of damage** | It reuses the plan's odds for racks and bursts, and its time to heal. |

While a site is gone, a failure in another sorts that site's volumes by how many more fragments they can lose. They are mended in that order, after `dead_after`. Each death meanwhile strikes some, which then go first.
The volumes that take writes count as having no spares. For profiles whose sites cannot repair two losses, the three other sites count as one, and a third loss as fatal. That is their promise, and they often do better.

**Checked** against the spike, for a rack beside a lost site, at 80% full and spread. The spike gave 38% without spares and 0.9% with them, for a heal of 27 hours. The plan gives 48% without them, since its heal under the example's load takes a quarter longer,
for which the spike's figure becomes 45%. `TestSparesMakeARackBesideALostSiteSurvivable` holds both. The two models share their assumptions, and no failure of a real cluster has checked either.

A site's life and absence are constants, and not settings, since the result is about in proportion to both.

**The needs of a heal** come from the plan's own rate with no clients: the bytes that each disk sends, and [25 s of a processor for each GB rebuilt](repair-processor.md). That figure includes a short heal's page faults, so it errs high.
