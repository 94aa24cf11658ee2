# One disk call for a range

**Problem.** A fragment of the default code is 64 parts of about 31 KB, and a plan works on the same bytes of each part. So a range was three plans: the end of one part, some whole ones, and the start of the last.
That made 2.0 calls to a disk for a range, and 18 for one that had to be decoded.

| option (on paper) | |
|---|---|
| Round the range out to whole parts | One plan. But 4% more would cross between sites, and reads are most of that bill. |
| Send the three plans in one message | It changes every layer from `gather` to the store, and the node would still have to merge their spans. |
| Read a sound fragment as one long part | Exact, but a second path, and no help when decoding, where most calls were. |
| **Round out, and leave the slack off the link** | Taken. |

The plan knows whether a source's first row goes only into the first output, and its last only into the last. Those bytes are then cut off before they cross, and come back as zeros.
If a helper fails and the next plan would use such a row for something else, the pieces in hand are dropped. A test shows wrong bytes without that.

Now a range is one call to each node that it touches, also when decoding. Measured in virtual time on the modelled disk, that is 1.12 accesses for 256 KiB and 1.48 for 1 MB, which is how many fragments they lie in
(`go test ./test -v -run TestARangeIsOneAccess`). A range of an image crosses exactly its own blocks. Before, it was rounded by up to a sixteenth at each end.

The disk reads at most 64 KiB more at each end. Parts of the other profiles are larger than that, so there a range that crosses from one part to the next is still two plans.
