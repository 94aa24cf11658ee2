# The status leaves out repair's questions

**Open.** The status counts the pieces that repair sends between sites. It leaves out questions, manifests, lists, TLS and repair's changes to the map.

- **Found by:** comparing the status with the link meter in simulations. It was 2 to 3% under the meter in rebuilds of 25 to 100 MB.
- **Cause:** a gateway counts an answer's payload as it sends it (`Relay.answer`). `regrow bill` counts at the sockets, so it has the rest, with the map's part under metadata.
- **Fix to try:** a total of its own for those bytes, from the bill's meter. They cannot join `cross_site_bytes`, by which tests and operators see that a repair sent no piece.
- **Test:** `TestTheStatusCountsAllThatRepairSends` in test/sim/traffic, marked as expected to fail.
