# The gateway's unit could not write to the folder offered for backups

**Fixed.** With `backups: {dir: /mnt/backups}`, as the starter file offers, every backup failed under the packaged systemd unit.

- **How it showed:** From the files: the unit has `ProtectSystem=strict` and opened no path. We did not run it under systemd.
- **Cause:** Only the unit's own state folder was writable, and no document said so.
- **Fix:** The unit opens `/mnt/backups` if it exists. deploy/README.md and the starter file say how to open another path.
- **Test:** `TestTheGatewaysUnitCanWriteToTheFolderThatIsOfferedForBackups` in deploy/package_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it and found nothing.
