# During an upgrade, parts through an old gateway can starve an abort

**Fixed.** Gateways of 0.2.0 do not give way to [an abort or a completion](bug-parts-starve-an-abort.md), or to [the delete of a bucket](bug-parts-starve-a-bucket-delete.md). That may then get 503, and changes nothing. It ends with the last such gateway.

- **Found by:** working out the limits of that fix. It was not run on real processes.
- **Cause:** Their parts ask only that the upload is open.
- **Fix:** no gateway of 0.2.0 can work beside this release, which serves only from format 3 on. The marked test, which acted as such a gateway, is deleted.
- **Why the abort was not changed:** Only the end of the upload stops such a part. An abort that ended it whatever parts had landed could, once given up, undo acknowledged ones. That is the worse bug.
