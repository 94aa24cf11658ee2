# A stolen healer's certificate could erase a share of other sites' volumes

**Fixed.** With five sites or more, a healer could take over one share of each volume that its site was not in, and then erase it. Write-once data got no grace period.

- **How it showed:** Two steps of a takeover that nobody had asked for passed the rules of the built-in etcd. Within half a grace period the donor had dropped its share of a write-once stripe. The taker's healer then freed its own, which left 9 of 12 fragments.
- **Found by:** reading the code, and then a simulation.
- **Cause:** Any site could begin and end a takeover, and the donor dropped its share once the taker's nodes listed the stripes. So a gateway's certificate could do the same with junk under the true ids.
- **Fix:**
  1. The etcd members refuse a takeover's swap unless the signed topology drains the donor, or a site with a share has agreed. The donor agrees if, by its own figures, the move evens the two sites out. Another site agrees only if it finds the donor lost. A taker calls off what it can see that nobody will agree to. This holds from `regrow upgrade finish` on.
  2. The donor compares the SHA-256 of each write-once fragment with the new holder's. It asks through that site's healer, since a gateway could answer for its own junk.
  3. An active donor keeps a slot with write-once data for the grace period, whatever the map says, and then compares it again.
- **Cost:** One more write to the map for each such takeover. Write-once fragments are read on both sides, and about 70 bytes cross for each. An active donor gets their slots' room back a grace period later, and repeats the comparison at each audit. A new leader begins that period again.
- **Tests:** test/sim/security/taken_share_test.go. Its attacks are a swap without consent, consent by the thief, a forged map, and junk in the taker's site. None was run on real processes.
- **What a thief can still do:** accept what an honest healer would be given, in a drain or up to the sites' mean, and erase its own site. Two sites' healers together can still take a share.

To have the donor only keep its slots would not do: the map would still send readers and repair to the thief's nodes.
