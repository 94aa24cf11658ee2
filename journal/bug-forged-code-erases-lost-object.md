# A forged code erased an object that the catalog had lost

**Fixed.** If the catalog had lost an object's record, a thief with a healer's certificate could have it erased at once, with no warning, by making its volume's code wider in the cluster map.

- **How it showed:** A volume of three copies in each site was said to have eight. Within 25 s one site had erased its copies in every run, and all four sites in one run of five.
- **Found by:** The author of [an earlier fix](bug-forged-moves-hide-lost-objects.md), by reading. Then shown in virtual time.
- **Cause:** A dead stripe on half of a site's positions or fewer is a leftover, and the number of positions came from the map.
- **Fix:** Before a stripe that two nodes have counts as a leftover, the leader reads a manifest, which has the code that it was written with. If that is not the record's, the stripe and its slots are left alone for as long as the record stands, the leader logs an error, and it tells other sites that it has kept the stripe.
  A forged list of sites changes no count, and a slot with such a stripe was already kept.
- **Test:** `TestAForgedCodeErasesNoLostObject` in test/stolen_healer_test.go.
- **Tried to break it:** A second tester only read it, and forged nothing. Honest clusters gave [no false warning](bug-forged-move-erases-thinned-object.md).
- **Cost:** Nodes answer the call `manifest` for their own site's healers too. That is one disk read for each page of such leftovers: the oldest speaks for the rest. A node of 0.1.0 refuses it, and is then not protected.
  The status does not name the object while the record is forged. It shows that the volume's other objects are unreadable.

Changed test: `TestEachEndpointOpensForItsRolesAlone` lists the healer for `manifest`.
