# `apply` left a site no nodes to rebuild a rack on, in silence

**Fixed.** `regrow apply` said nothing when a change left a site too few nodes to rebuild a lost rack on.

- **How it showed:** A site was cut to exactly the 12 nodes that a stripe needs, with no refusal and no note.
- **Cause:** Only the stripe's width was checked.
- **Fix:** The review of `apply`, and the answer of `drain`, say so when a change takes a site below a stripe's width plus its largest rack. It is no refusal, since a small cluster may have to run like that.
- **Test:** `TestLeavingASiteNoNodesToRebuildARackOnIsNotPassedInSilence` in internal/ops/change/change_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it, ran the cluster's tests of maintenance and drains, and found nothing.

Changed test: in `TestWhatMovesAndWhatItCosts` a third parity rightly earned this note too, so its sites now have one more node to begin with. It still demands just one note.
