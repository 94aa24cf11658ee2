# A restore of the map forgets what was set while the ledgers were down

**Open.** A drain, pause, maintenance, budget or request to encrypt is set while the ledgers are down, and the map is lost before they return. The restore puts back the earlier settings. No object is harmed.

- **Found by:** reading, and then a simulation.
- **Cause:** the only other copy of the settings is in the ledgers. The commands must work without them, since they steer repair.
- **Test:** `TestABudgetThatWasSetWhileTheLedgersWereDownOutlivesTheMap` in test/sim/replay.

**Why a gateway's memory is no small fix.** This was worked through, and not built. The restore puts the ledgers' copy back as soon as they serve, and then takes whatever the map has for newer. A gateway's later copy could add to that, but not correct it.
Paused jobs and the request to encrypt are in no gateway's snapshot either. So the restore itself would have to ask all gateways by a new call, before it opens the map. A power cut would still lose them.
