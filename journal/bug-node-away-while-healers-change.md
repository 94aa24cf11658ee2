# A process that was away while its healers were replaced never rejoined

**Fixed.** A rack was in maintenance while its site's healers were replaced. Back on intact disks, its nodes were never used again, and logged nothing.

- **Found by:** testing the tools that change a running cluster, with a machine that keeps the `pki/trust` of its installation. Labs share the operator's folder, which hid it.
- **Cause:** a process asked only the healers of its own topology for a later one, and refused all callers that this topology lacked.
- **Fix:** every process with an RPC port answers `latest`. A process that reaches none of its healers asks others that it knows: a node of its site, another process of its site, and (unless it is a node) one of another site. A healer does so while the map has no leader that it reaches, which covers a whole site that was away. Editions are signed, so it does not matter who answers.
- **Not chosen:** having healers push the edition. Each server would have to admit callers that its topology lacks, and etcd members have no such port.
- **Limit:** a process of which every acquaintance has gone or moved still needs `pki/trust`. The status shows it as down or unheard.
- **Cost:** up to three handshakes for each process while its healers are down, at first each second, and after five minutes twice a minute. Processes of 0.2.0 refuse the question.
- **Tests:** `TestProcessesThatWereAwayWhileTheirHealersWereReplacedLearnTheTopology`, in `test/sim/topology`, for a node, a ledger and an etcd member, and `TestHealersThatWereAwayWhileTheMapMovedLearnTheTopology`.
- **How it was attacked:** it was [read and tried with the other fixes of outages](attacks-on-0-2-1.md#on-the-fixes).
