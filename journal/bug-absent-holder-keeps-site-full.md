# A stopped node kept an emptied site full

**Fixed.** After a full archive was emptied while some nodes were stopped, every write still got 507.

- **How it showed:** The site's running disks were 0.4% full, and that lasted for as long as the nodes were away.
- **Cause:** What a site holds was taken from each volume's fullest slot, and an absent node's last poll was believed.
- **Fix:** It is taken from the middle one of the holders that are present and verified, so neither old news nor one node's garbage counts. With no such holder it is the fullest, as before, so a loss does not raise the room.
- **Test:** `TestDeletesMakeRoomWhileTwoNodesAreStopped` in test/placement_test.go.
- **Cost:** The healer works out every volume's size again when a node comes or goes.
- **Tried to break it:** A second engineer, who wrote none of it, read it, and ran it in 12 random clusters with drains, a death, a restart and a site that was cut off, half out or emptied. All healed.
