# The scrub and `check --read` passed rot that the page cache hid

**Fixed.** An operator was told that a fragment was sound when the disk no longer had it.

- **How it showed:** with a node on a loop device, a page of a segment was overwritten under the file system. `regrow check --read` found nothing until the file had left the cache.
  Whatever was lately written or is often read stays cached, so the scrub could pass it for as long as it stayed popular.
- **Cause:** both read as a client does. Only the probe and the replay after a crash went past the cache.
- **Fix:** `node.examine`, which both use, asks the store for `FromDisk`. The store then evicts each slice with `POSIX_FADV_DONTNEED` just before it reads it.
- **Test:** `TestRotIsFoundUnderThePageCache`. On the loop device (ext4, Linux 7.3) the first check missed the rot before the fix, and found it after.

| option | judgement |
|---|---|
| `O_DIRECT` | It would leave the cache alone. But it needs aligned buffers, a way through Pebble's `vfs`, and a second path for file systems that refuse it. Not built. |
| Evict the whole file | Each run of the scrub would take all of a segment from clients. Not built. |
| **Evict the slice, rounded out to 2 MiB** | Chosen. The kernel keeps a large folio that the range covers only in part, so an exact range could evict nothing of a small fragment. The read puts the slice back. |

A page that a client is copying at that very moment is not evicted, and is checked on the next pass. The drive's own cache is beyond any of these.

## Writing a slice out on XFS

A repair writes each slice out before the next, so that the final sync does not hold the disk. It used Pebble's `SyncTo`, which by its source is `sync_file_range` on ext4 and a whole `fdatasync` anywhere else.
The store now makes that one call itself, with the flag to wait, where it needed two. It was [later counted on XFS](shared-syncs.md#a-slice-on-xfs).
