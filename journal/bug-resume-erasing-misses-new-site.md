# `reclaim resume` did not know a new site

**Fixed.** From a folder that was older than a site, it refused that site's name, and would have left the site out of "everywhere".

- **Found by** a test that ran sixteen commands from such a folder, on real processes.
- **Cause:** it did not first fetch the newest topology, as the other commands do.
- **Fix:** it does.
- **Test:** `TestErasingIsResumedByTheNewestTopology` in test/sim/topology.
- **Cost:** one more call.
