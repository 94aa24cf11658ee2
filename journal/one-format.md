# The program runs at one format

**The problem.** 0.3.0 ran at three cluster formats, so that it could work beside 0.2.1 and in a cluster that had never finished an upgrade. A review counted 45 tests of the format in 39 files. At the older two the program kept bugs that had been fixed: [recovery undid acknowledged changes](bug-unfinished-upgrade-undoes-recovery.md), and [hostile nodes got junk past repair](bug-unfinished-upgrade-lacks-fixes.md). Seven of the 18 marked tests were of those states.
Unit tests that made a topology by hand also ran at format 1, unnoticed. So the race tests wrote with a call that no finished cluster makes, and a census test called a loss conclusive that is not.

**The choice.** Processes serve only from format 3 on. Every old writer and branch is deleted, and every reader stays. A stopped cluster gets there by `regrow migrate`.

| how a cluster with ledgers is migrated | for | against |
|---|---|---|
| Mend each bug at formats 1 and 2 too | No stop. | Most fixes need a call or a field that the old programs lack. The number of states stays. |
| New processes start and wait, and the command hands them the key and the topology | No file is copied, and it hears the latest topology. | Each of five roles needs a second server, and "stopped" would mean running. |
| **The command writes to `pki` alone, while all is stopped** | Nothing stored needs rewriting: the format is a field of the signed topology. It needs no metadata, so a cluster that has lost that can be migrated, and then restored. | The operator copies two files, as at the install. The command cannot tell that its `pki/trust` is behind. |

Only the last was built. The others were weighed by reading.

- **The key comes first.** Gateways count a key in their copy of `pki/keyring` as on disk, so they take writes even if their own folders are full. The signed topology is the one step that counts.
- **A folder that was behind** signs a topology which loses to the one that the processes have run. They go on refusing, and name the file from which to migrate again. No process ever takes an edition that lowers its format.
- **A new disk comes with the `pki/trust` of the first install,** in a cluster that was migrated or finished long ago. A refusal at once would have broken that, so a process first asks its peers for a later topology.
- **A cluster of 0.1 keeps its steps.** Its catalog can move only while nodes and etcd members run, so those start at any format, and serve no client. The format rises in the edition that adds the ledgers, after the gateways have the key and the nodes can take the checkpoint.
- **The ledgers' log** goes on into its first generation by itself, as after `upgrade finish`.

**What it costs.** A cluster at format 1 or 2 needs a full stop, or else goes through 0.3.0 a rack at a time. A process whose machine has only an old topology takes up to a few seconds longer to start.

**Tests.** `TestWhatEachReleaseStoredIsRead` has two more recordings, made by the program of 0.3.0: a finished cluster with locks, tags and spare parities, and a lab of 0.2.1 that 0.3.0 filled without finishing. `TestAStoppedClusterOfAnOldFormatIsMigratedByOneCommand` follows the changelog's steps. Tests that need other old data have writers of their own: `fixture.BackUpEntries`, the simulator's `--unencrypted`, and the ledger's `inGenerationZero`.

## The upgrade from 0.3.0

A tester (a model) upgraded a lab from the real 0.3.0 a rack at a time, once. Of 2,070 operations none failed or was wrong, seven disks were erased and healed while the releases were mixed, and `check --read` was clean. The way up and back again failed none of 1,724.

From reading, and not tried: a healer of 0.3.0 drops a volume's `Unproven` and `Heirs`, so members of 0.3.1 may refuse its changes to such a volume.
