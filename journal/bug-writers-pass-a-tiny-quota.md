# Many writers can fill a catalog group that has a tiny quota

**Open.** With an etcd quota of a few MiB, fast writers go from 90% to 100% before gateways refuse them. Deletes then get 503 until the members have made room. That took 35 s in one run, and had not happened after 3.5 minutes in another, at 8 MiB. Nothing is lost.

- **Found by:** a tester of restores, on real processes, with 24 writers and a quota of 4 MiB.
- **Cause:** gateways learn the group's size four times a second, and writes that were admitted go on. The last tenth of 4 MiB holds a few hundred. That of the default, 8 GiB, is 800 MB.
- **Fix to try:** keep some tens of MiB for deletes, where a tenth is less, and refuse a quota that is too small for that. A cluster file that 0.1.0 accepted would then be refused, so it was not tried.
- **Until then:** leave `quota` at 1 GiB or more.
- **Test:** `TestDeletesGoOnWhenManyWritersHaveFilledATinyCatalog` in test/bug_writers_pass_a_tiny_quota_test.go, marked as expected to fail.
