# A fragment that could never be read was never reported

**Fixed.** Some fragments that could never be read stayed listed, so they were not repaired and the status said healthy.

- **How it showed:** after a damaged inode (`EUCLEAN`), a file with the wrong owner, or a bad sector on a full disk, every pass of the scrub logged an error and moved on.
- **Cause:** only two error numbers counted as rot, and only if the disk took a write. Any other error was reported to nobody.
- **Fix:** one function, `folder.judge`, decides between rot and a failed disk. A damaged inode is rot, and a full disk shows that it works by a read. A file that is refused for another reason may be sound, so it is kept. The node is then `broken-disk` until the file can be read or its slots have moved.
- **Test:** `TestAFragmentThatCanNeverBeReadIsNotCountedForEver` and `TestAFileThatIsRefusedIsKeptAndReportedUntilItCanBeRead` in internal/node/store/judge_test.go.
- **Cost:** a node with one file of the wrong owner takes no writes until that is mended.
- **Tried to break it:** A second engineer, who wrote none of it, traced every way in which a fragment is given up, and looked for sound disks that are taken for broken. Nothing was found.
