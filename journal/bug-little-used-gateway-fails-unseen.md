# The status was healthy while little-used gateways failed every request

**Fixed.** Seven of eight gateways [knew no running member](bug-apply-strands-healers.md) of the catalog, and answered 503. The status came from the eighth, and said `healthy`.

- **Found by:** A tester of the operator's tools, on real processes.
- **Cause:** `requests-fail` took six failures in a row, the last within 5 s. The load was light, and each request hung for seconds.
- **Fix:** One failure in the last minute is enough while the gateway's own probes say that it cannot use an etcd group.
- **Test:** `TestTheStatusNamesALittleUsedGatewayThatReachesNoMember` in test/halves_test.go. The tester's own steps are now refused by `apply`, so they were not run again.
- **Tried to break it:** A second tester only read it. The new rule names no gateway unless its `/healthz` fails too. But the failure need not have come from etcd, and later successes do not clear it.
  So a gateway that has had one 500 or 503 in the last minute is said to fail most requests that need etcd while any one group is out of its reach or full, or for a moment after it was itself frozen for 4 s.
- **Cost:** When a group is out for all, more gateways are named beside it.
- **Limit:** A gateway that has had no request for a minute fails none, and is not named. Its `/healthz` says 503.
