# A removed gateway's log left a search with no gap to show for it

**Fixed.** `regrow log access` asks the gateways of the running topology. Once one was removed, its entries were missing, and nothing said so.

- **Found by** reading the code, and then by a script on real processes, which now holds.
- **Fix:** a search shows a gap for each removed gateway, unless it begins after the topology's last change. The certificate in `pki` says which removed names were gateways. A name without one counts as a gateway.
- **Test:** `TestASearchShowsAGapForARemovedGateway` in test/sim/topology.
- **Cost:** the date of a removal is not on record, so the gap may be shown for a later time than it need be.
