# A distrusted key went on writing and sealing, or was trusted again

**Fixed.** A distrust lived only in the copies of the ring, and no copy can tell that it is out of date.

- **How it showed:** A gateway that had been cut off encrypted 15 of 21 new objects with the stolen key. `key create` from a second operator's folder sealed a new secret with it. After a distrust that full disks had not stored, a power cut made the key trusted again, and the status had been healthy.
- **Found by:** a tester (a model), on real processes.
- **Cause:** A gateway asked for the ring only when it started or lacked a key, and a command only if its folder had no usable key. `OnDisk` named keys and not their flags, and a failed write was not tried again. Nothing sealed a secret a second time.
- **Fix:** The catalog names the distrusted keys, and whoever encrypts must have read that lately: see [the design](distrust.md). The ring's write is tried until it succeeds, apart from the ring in memory, and a key counts as on disk only with its distrust. The command and the job `prune` seal again what a distrusted key has sealed.
- **Tests:** distrust_test.go in test/sim/security, `TestADistrustIsStoredOnceTheDiskTakesIt` in internal/control/ringkeeper, and `TestAWriteThatIsUnderWayStoresNoMoreWithADistrustedKey` in internal/gateway/object.
- **Cost:** The command needs the catalog, and takes 5 s more if a gateway is silent. Writes that are under way get 503.
