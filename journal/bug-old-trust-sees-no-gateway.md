# The console lost a cluster whose gateways had all been replaced

**Fixed.** The console, and `regrow status` from an older `pki`, said that no gateway of a healthy cluster answered.

- **Found by** replacing processes in a cluster that was installed by the guide. A lab's shared `pki` hides it.
- **Cause:** the status asked for a later topology only after a gateway had answered.
- **Fix:** it also asks when none answers, as the commands on the catalog do.
- **Left:** the console's certificate may ask only healers. If all of those were replaced too, it needs a new `pki/trust`.
- **Test:** `TestTheStatusIsFoundFromAFolderThatKnowsNoGateway`.
- **Cost:** the status of a cluster that is wholly silent fails some seconds later.
