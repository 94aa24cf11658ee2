# One bad stripe took its volume with it

**Problem.** A repair swapped its new nodes in only when every live stripe was rebuilt. One stripe with too few fragments
failed the job for ever, so the map went on naming dead nodes, although their replacements held every other stripe. Each
later death cost the sound stripes another position. After 16 deaths, two at a time, all 25 sound objects of a volume were unreadable.
`TestOneBadStripeDoesNotTakeItsVolumeWithIt` has those steps. Before the change, it waited in vain at the first death.

## Choice: the swap records what it leaves behind

A site's swap writes a **gap** into the volume's record: the positions that lack a live stripe, how many such stripes there
are, and the ids of up to 64. The rules are in `cluster/volume/gap.go`. The options below were weighed on paper, not measured.

| question | chosen | set aside |
|---|---|---|
| Where is the record? | In the volume, so it is atomic with the swap. | In the catalog: a second transaction, in another etcd group. |
| When is a stripe left behind? | When no plan exists without the helpers that *said* they lack it and those that are dead. | After N failures: a disk that lists but cannot read would have a whole slot left behind. Only after a time: every repair of that volume would wait again. |
| And helpers in a site that is cut off? | They count as gone after `dead_after`, since nobody there can record a death. | Waiting for ever, which is the old fault again. |
| Who held the other fragments? | Nobody records that. No node drops a moved slot of a volume that has a gap, and polls say who has one. | A list of former holders: it needs a bound, and misses those that were replaced before the stripe went bad. |
| How does it come back? | A plain copy from the former holder to the present one. Then ordinary repair has enough helpers. | Plans that read from former holders: every site would have to know the others' strays. |
| When is it tried again? | Every `dead_after`, and up to 16 times less often if there are many stripes. | On events: a return, another site's progress and a delete are three kinds, and one missed is for ever. The copy from a former holder [no longer waits for this](simulator.md#seed-770020-lost-a-stripe). |

Counting alone was our first thought, since the stripes can be found again in the holders' lists. But a node that is swapped in without a
stripe is later a witness that there is no such stripe. In the model (`-DWITHOUT_NAMES`), another site then swaps without it and records
nothing. So repairs look for the named stripes whatever the lists say. A gap with unnamed stripes goes only after a repair that had every list.

## What it costs, and what it misses

- A volume with a gap keeps every stray slot, whole, until the stripe is mended or its objects are deleted.
- Each attempt seals and lists the volume in every site.
- A stripe that no listed node has at all is never seen by repair, and neither is an unnamed one once its last holder is replaced.
  Only a check from the catalog to the disks can find those.
