# A site never got a tiny pack back

**Fixed.** When all but one tiny object of a pack were deleted, packing moved that one into a coded stripe of its own. A site on new disks never rebuilt it, under the default settings.

- **Found by:** a script that packed small objects in a lab, deleted most and erased a site's nodes.
- **Cause, fix, cost and test:** those of [tiny stripes](bug-tiny-stripes-never-heal.md).
