# A stolen healer or gateway can veto its own removal

**Open.** A thief who runs a stolen healer or gateway can have the `regrow apply` that removes it refused, so that its certificate can be revoked only by replacing the authorities, which is an outage.

- **How it showed:** By reading, and then in the review alone: the leading healer reports that its site runs an earlier release, or that the other healer is silent, and its own removal is refused. No data is lost.
- **Cause:** The review goes by the status. A site's part of that is written by its leading healer, and the whole by one gateway, either of which may be the process that is being removed.
- **Fix:** Not made. To ignore that report would drop the checks that keep an honest mistake from leaving a site without a healer. The review should ask the gateways and healers that stay directly, and take no status from a process that goes. [A node](bug-stolen-node-vetoes-removal.md) no longer has this veto.
- **Test:** `TestAStolenHealerCannotPreventItsRemoval` in internal/ops/change/bug_stolen_server_vetoes_removal_test.go. The gateway's case has no test of its own.
- **Cost:** None so far.
