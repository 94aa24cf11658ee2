# A stolen healer or gateway could veto its own removal

**Fixed.** A thief who ran a stolen healer or gateway could have the `regrow apply` that removes it refused, so that its certificate could be revoked only by replacing the authorities, which is an outage.

- **How it showed:** The leading healer, or the gateway that gave the status, reported that its site ran an earlier release, or that the other healer was silent. It could also keep rewriting the map's copy of the topology, or forge the map's stamp, which ended every gateway and healer.
- **Cause:** The review went by the status and the cluster map, and the change had to pass through the map. The process that was being removed could write all of them.
- **Fix:** A change that only adds or removes gateways and healers is judged by the signed topology, and by calls of the command's own to those that stay. It may be applied with `--offline` while the map can be read. A running process that finds another stamp in the map, or a volume on a site that does not exist, stops following the map and does not end. One that starts on such a map still refuses it.
- **Test:** `TestAStolenHealerCannotPreventItsRemoval` in internal/ops/change. `TestAStolenGatewayOrHealerIsRemovedWhateverItSays`, `TestAThiefWhoSpoilsTheMapIsRemovedOffline` and `TestASitesLastRunningGatewayOrHealerIsNotRemoved` in test/apply_test.go.
- **Cost:** Such a change is no longer refused during an upgrade or a site's maintenance. A thief can still have a change refused that also does something else, so the removal goes first, by itself.
- **Tried to break it:** A second engineer, who wrote none of it, forged 17 kinds of record in the map to end the honest healers, and none did. By reading: if the thief has a site's only healer or gateway, a forged stamp keeps its successor from starting. That is [mended too](bug-only-server-vetoes-removal.md).

Changed test: the fixture of `TestRefusals` now says which servers answer the command, and in "the other was never started" that one does not.
