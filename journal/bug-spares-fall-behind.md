# Spares fell behind the writes

**Fixed.** Under the peak, on separate machines, spares were made at under half the pace of the writes. The share of the data that had them fell from 100% to 88% in 40 s. After a rack's heal it stayed at 63%, and went on falling.

- **Found by:** [the first run of the defaults on separate machines](defaults-on-machines.md).
- **Cause:** a lane rested four times as long as its batch had taken, by the clock. A batch that waited for the network, for clients or for a starved machine was thus charged for disk time that it had not used. In virtual time batches hardly wait, so the pace [had seemed enough](spares-keeping.md).
- **Fix:** a batch is charged at most what its bytes take a spinning disk, and its waits count as rest.
- **Cost:** while spares are behind, a disk that is slower than the reference disk gives them more than 6% of its time. Clients still go first.
- **Test:** `TestLateNodesDoNotMultiplyTheRestsBetweenSpares`, where every node is 200 ms late. The spares of 16 volumes now take 21, 25 and 26 s on three seeds. Before, the test gave up waiting on all three.
