# Deletes made sites take each other's shares

**Fixed.** On more than four sites, a site could take itself for the emptiest after many deletes, and keep asking for the others' shares. Each attempt closed a volume to writes.

- **Found by:** [a run on eight sites](attacks-on-0-2-1.md), in which 341 MB moved for 235 MB stored. In a simulation of six, ten shares of 9 MB were still to move 50 s after the disks were empty.
- **Cause:** a healer asks the others how large the volumes are in which it has no share. The answers leave out empty volumes, and those in which it has got a share since. For both it kept the last size that it had heard, for good.
- **Fix:** a volume that a holder's answer leaves out counts as zero (`healer/sizes.go`).
- **Cost:** none. Other sites' sizes are still up to a minute old. The run on eight sites was not repeated.
- **Test:** `TestNoShareMovesOnceEverythingIsDeleted` in test/sim/takeover.
