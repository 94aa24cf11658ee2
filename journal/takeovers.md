# A share passes from one site to another

## The problem

A volume never changed its sites. So a new site got only new data, an old one could not be emptied, and a lost one had to be rebuilt on its own hardware.

## The options

| | bytes on the links for a fifth site, per byte stored | per byte that a retiring site holds |
|---|---|---|
| recode each object (computed) | 1.5 | |
| rebuild the share from the other three sites (computed) | 0.8 | 2.5 |
| copy all twelve fragments (computed) | 0.32 | 1.0 |
| **copy ten, and compute the local parities** (computed) | 0.267 | 0.833 |
| the same, **measured** | **0.252 to 0.257** | **0.81 to 0.82** |

The measurements are the link meter less the idle links, in virtual time, with the default code and 16 nodes a site: `TestAFifthSiteIsFilledByCopying` on 200 MB and
`TestADrainingSiteSendsOnlyTenFragmentsOfTwelve` on 151 MB. They include the lists, and the donor's questions before it erases. The first is under its roofline because the new site stops
at 95% of the mean. The second is because some of the data is whole copies, of which one in three crosses. No rate was measured.

A dead donor's share costs what a lost site's does. With 4+2 fragments a site that is 2.0, and the status counted 1.92 to 2.00, depending on the whole copies.

## The decisions

- **The taker does the work, as an ordinary job.** Its healer sees the volume with the share in its own site, on nodes that it does not have. Targets, lists, batches, limits and relays then need no
  change. The donor only [agrees](bug-healer-takes-a-share.md), and any other site does that for a lost one.
- **The donor is a witness only [when the others are too few](bug-move-waits-for-an-absent-site.md).**
- **A site is lost after 48 times `dead_after`.** Rebuilding a full-size site takes six days, so 12 hours add a twelfth to that. Starting after 15 minutes would pay 2.5 a byte during every blackout. The figure is a judgement.
- **Filling begins under 75% of the mean and ends at 95%.** With one threshold, chance would keep moving shares. A new leader goes on to 95%, since it cannot know whether the last had finished.
- **Whole copies move only off a site that must be emptied.** Each byte of their data costs 1 on the links, against a third for coded data.

## What was wrong at first

- A takeover could finish without the stripes that it failed to rebuild, if the donor was both draining and dead. But a site drains for days, and may only be switched off. With another site's disks
  erased meanwhile, 8 of 10 objects were lost although the donor came back. Now no takeover finishes over a gap.
- A volume has one takeover at a time. If a second site died during it, it could never list, and kept out the takeover that would have mended the volume. Such a one is now called off.
- A donor kept its old slots for ever if it had meanwhile taken another share of the same volume.

The model found none of these: it has no gaps and no disk that loses data, and it checks safety only.
