# A lost site's repair kept targets that were full

**Fixed.** When a lost site's new nodes came in two deliveries, the first filled up, and their jobs failed for ever and fetched their pieces again each minute.

- **How it showed:** The jobs said "a batch failed: the disk is full" beside ten empty nodes.
- **Cause:** The healer knew no size for a volume of which no holder had answered it, so it booked nothing on the targets. And a target was given up only if its room was below zero, where a full node reports exactly zero.
- **Fix:** A target that has refused a batch and has no room is given up. A volume of unknown size counts for a full slot's share if it is marked full, or else for what its fullest target has, so the first nodes are not given more than they can hold.
- **Test:** `TestALostSiteHealsOnNodesThatArriveInTwoDeliveries` in test/stuck_test.go.
- **Cost:** The size is a guess. Where it is too low, what a full target had got crosses the links once more.
- **Tried to break it:** A second engineer, who wrote none of it, read it, and ran it in 12 random clusters with drains, a death, a restart and a site that was cut off, half out or emptied. All healed.
