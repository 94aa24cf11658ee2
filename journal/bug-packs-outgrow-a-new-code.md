# Uploads in parts failed after the code was narrowed

**Fixed.** After `regrow apply` narrowed the code to three fragments a site, uploads in parts got 503 until the gateways were restarted.

- **How it showed:** Each pack of 64 MiB was tried on 12 volumes, while the status was healthy.
- **Cause:** The size of a pack was worked out once, at the start, so its fragments were too large for the nodes.
- **Fix:** It is worked out for each part, from the present code.
- **Test:** `TestUploadsInPartsGoOnAfterTheCodeIsNarrowed` in test/pack_limits_test.go.
- **Cost:** None.
- **Tried to break it:** A second engineer, who wrote none of it, read it against the known wrong fixes, and found nothing.
