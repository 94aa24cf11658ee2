# Commands from an old `pki/trust` went by the operator's clock

**Fixed.** If all gateways had been replaced, the commands on keys and buckets dated their changes by their own machine.

- **Found by** reading [the fix for `undelete`](bug-undelete-goes-by-operators-clock.md). In a simulation, a bucket was dated a day wrong.
- **Cause:** only `undelete` looked for a later topology when no gateway told the time.
- **Fix:** reading the clocks does, for every command. Ctrl-C now ends that wait too.
- **Test:** `TestACommandFindsTheClustersTimeFromAFolderThatKnowsNoGateway`.
- **Cost:** while no gateway runs, those commands first ask the healers and nodes, which takes seconds if some are silent.
