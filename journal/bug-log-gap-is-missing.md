# The access log lost changes and showed no gap

**Fixed.** A gateway's folder was the only witness of what it had lost.

- **How it showed:** A gateway started while its disk took no new file. After a later power cut, five acknowledged deletes were missing with no gap. On an erased disk 779 changes were.
- **Found by:** a tester (a model), on real processes.
- **Cause:** The mark `running` was made only once, at the start. An empty folder looked like a new gateway's.
- **Fix:** The mark is tried until it is there. The folder counts the gateway's starts, and a record beside the map has that count too, so a folder that is behind it gets a gap. That covers an erased disk, an old one, and a run that could write nothing. To mark clean stops instead would have given every new gateway a gap, and missed a disk that was read-only for a whole run.
- **Tests:** starts_test.go in internal/logbook, and `TestASearchShowsAGapForAGatewayOnAnErasedDisk` in test/sim/topology.
- **Cost:** One read and one write in the map's group for each start of a gateway.
- **Limits:** If the map is lost together with a gateway's disk, nothing knows of the earlier log.
