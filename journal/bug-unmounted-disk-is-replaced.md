# A node stored fragments in the mount point of its unmounted disk

**Fixed.** A node whose disk was unmounted built a new store on the system's disk and acknowledged writes there, while the status said healthy.

- **How it showed:** after `umount -l` the node stayed `up`, and repair filled the mount point. All of that was hidden when the disk was mounted again.
- **Cause:** any folder at the store's path that took a write counted as the store's.
- **Fix:** the folder must hold the owner's mark, on the device that was opened, or else the very lock file that was taken. That is checked [around every call](bug-folder-away.md), and every second. A node still starts on an empty folder, which is how a disk is replaced.
- **Test:** `TestAStoreDoesNotMoveToTheMountPointOfItsDisk` and `TestAStoreDoesNotTakeOverAnotherFolderAtItsPath` in internal/node/store/home_test.go.
- **Cost:** a disk that comes back as another device is used again only after its node is restarted.
- **Tried to break it:** A second engineer, who wrote none of it, traced every way in which a fragment is given up, and looked for sound disks that are taken for broken. Nothing was found.
