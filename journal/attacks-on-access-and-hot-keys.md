# What an outside tester found in events, hot keys, temporary keys and imports

A model that wrote none of the code read it, and tried it on real processes, from 5a7ec521 to adfc9363. All runs had the profile `local`, on one machine with a load of 130 to 1,200.

| found | build, seed | what became of it |
|---|---|---|
| **A PUT that was given up absorbed a later, acknowledged one.** | c2b4eae7, 7112 | [Fixed.](hot-keys.md#what-the-first-form-got-wrong) The scenario `givenup` now tries it. |
| **An import dropped locks without a word, and a second source erased the first's object of the same name.** | 5e08cfca | [Fixed](import.md), and tried again on e2ebfa25. |
| Loading a backup twice set a sequencer back. | 5a7ec521, 7104 | [Fixed.](bug-sequencer-goes-back.md) |
| The target of a stopped repair kept a stray slot for over 300 s. | fcbc9f63, 7123 | [A likely cause](unerased-fragments.md) is fixed, but the run was not repeated. |

## What held

Events, rotten and stale spares, packing, lifecycle rules, locks, ranges, temporary keys, forms, public prefixes, and imports that were killed. One lab that 0.1.0, 0.1.1, 0.2.0 and 0.2.1 had filled in turn opened whole on be4be4f7.

## Upgrades from 0.2.1 under load

The scenario `upgrade` now finishes the upgrade, and encrypts the old data. No run lost anything or gave a wrong byte, but **none held:**

| build, seed | load | what broke |
|---|---|---|
| 5a7ec521, 7102, in the tester's own form | up to 1,200 | 34 answers of 503, most to racing deletes of buckets through old gateways. |
| a5f6d6e7, 9004 | 420 to 900 | Repair rebuilt 300 kB. And beside the job that encrypts, `check --read` called objects degraded for 300 s while the status was healthy. |
| 19de0f34, 9004 | 120 to 590 | Repair rebuilt 251 kB. |

We take the rebuilt bytes for [the log's](bug-rolling-restart-rebuilds-the-log.md), which [later runs](freed-segments-come-back.md) bore out. A check counts a node that is too slow to answer as missing, which may explain the degraded objects. That was not shown either.

## Not tried

Any later build; 0.1 straight to 0.3.0; `node --all`; renewed certificates; write-once buckets with lost records; salvage of imports; crowds at a high rate; joint and relayed repair of a serpentine code; other shapes and profiles; power cuts; wrong clocks; stolen certificates.
