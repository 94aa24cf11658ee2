# `apply` removed the last etcd member that running gateways or healers knew

**Fixed.** When a group was moved to new machines in three steps, `regrow apply` accepted each although only some gateways and healers had been restarted in between. The others were then left with no member that they knew.

- **How it showed:** On real processes. With only the gateways restarted, no site had a leading healer. With only one gateway restarted, the other seven answered 503.
- **Found by:** a tester of the operator's tools.
- **Cause:** The review counted the members that one gateway saw, and took that for what all know.
- **Fix:** No running member may go while a gateway or a healer that stays waits for a restart after an earlier change of members. Members that are down can still be replaced.
- **Test:** rows of `TestRefusals` in internal/ops/change.
- **Cost:** The status does not say for which group a process waits. So running members of several groups are replaced in one step, or with restarts in between.
- **Tried to break it:** A second tester, on real processes, restarted everything but one standby healer. `apply` refused to take a running member, and named that healer. It did not hinder replacing lost members after a re-forming.
