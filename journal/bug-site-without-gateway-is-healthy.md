# A site without a gateway was called healthy

**Fixed.** With every gateway of one or two sites down, the status said healthy, with full margins, although reads failed.

- **How it showed:** With two such sites 63 of 137 reads failed, and no problem was listed.
- **Cause:** A site counted as whole if its healer answered, and other sites' gateways ask that healer directly. More widely, nothing in the status looked at whether work was being done.
- **Fix:** A site counts as out, with the error `no-gateway`, unless both its healer and the gateway that gives the status reach one of its gateways. The status also names a site without a healer (`no-healer`), a gateway that fails most of its recent reads or writes (`requests-fail`), writes that cannot be placed (`writes-refused`), and repair that has no room or keeps failing (`repair-stuck`). A full archive that lacks no fragment is still `healthy`, with the headline "Writes are refused".
- **Test:** `TestASiteWithoutAGatewayCountsAsOutInTheStatus` and the two tests after it in test/halves_test.go.
- **Cost:** A gateway's answer to its healer's poll has one more named field, which 0.1.0 ignores. After requests have failed, `healthy` may stay false for 5 s.
- **Tried to break it:** A second engineer, who wrote none of it, tried 120 clients that hang up early, which did not raise `requests-fail`. Its text could hold bytes of a client's key, and now quotes them.
