# One bad stripe kept its volume from moving

**Fixed.** A volume with a stripe that could not be rebuilt did not move to another site. If its site was lost, its sound stripes were not rebuilt either.

- **Found by:** reading the code, and then two simulations, in which the volume had not moved after three minutes.
- **Cause:** no takeover finished over a gap. The donor may have that stripe's last fragments, and nothing could fetch them from another site afterwards.
- **Attempt that failed** (99936953): the new holders copied from the former holders that the map named. A restore of the map forgets those, so 40 of 80 objects stayed unreadable after the donor's return, and the donor could be retired.
- **Fix:** a takeover records a gap, as any repair does. At each attempt at a gap, the healer asks the other sites' leaders which of their nodes have such a slot, and has the fragments copied (`healer/retrieve.go`). The other holders are witnesses to their manifests.
  While a volume has a gap, or too few verified holders to be read, no node outside its sites can be removed, and so no such site retired, unless `--abandon` names it (`change/last_fragments.go`).
- **Test:** the three in test/sim/takeover/bad_stripe_test.go, one of which loses the map, and `TestRefusalsOfSites`.
- **Tried to break it:** the steps that broke the first attempt, on real processes, twice. All 80 objects came back.
- **Cost:** a stripe that needs its donor comes back only at an attempt at the gap, which led to [another bug](bug-donors-objects-called-unreadable.md). Each batch with such a stripe asks every site, and waits up to 5 s for one that is cut off.
  One unreadable object can keep a site from retiring that never had it. Such moves begin with `regrow upgrade finish`. There is one more call, and one more field in an order. No stored format changes.
