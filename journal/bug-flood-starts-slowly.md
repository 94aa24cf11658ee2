# The first writes of a flood wait for many seconds

**Open.** The PUTs of a sudden flood's first seconds can take 8 to 10 s on slow disks. They succeed, and those that come later are quick or get `SlowDown`.

- **How it showed:** at four times what the disks can store, from an idle cluster. Before every PUT had a [verdict](verdicts.md), the same writes took under 5 s.
- **Cause:** a flood looks like a stall or one client's burst until writes are seen to be late, which takes about 4 s, and all are let in until then. Those that have committed by then cannot be given up, and their verdicts wait for the same disks as the pile.
- **Fix:** not made. Gateways could hold the pile themselves, and send the disks only what they can soon store.
- **Test:** `TestTheFirstWritesOfAFloodAreQuickOrRefused` in test/bug_flood_starts_slowly_test.go, marked as expected to fail.
- **Cost:** none.
- **Failed attempts:** nodes put small writes ahead of those that wait, and took them along with any large commit, and gateways stored 32 verdicts at once. Together that gave 7.5 to 8.2 s, since one commit of a pile takes a disk over a second. It was not kept.
