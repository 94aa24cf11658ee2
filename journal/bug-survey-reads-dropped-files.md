# Ledgers went on reading hundreds of segments that the nodes had dropped

**Fixed.** With about 1,000 rotten files in the log, running ledgers stayed closed for three minutes after `migrate FILE`.

- **Found by:** an attack on recovery, on real processes. In a simulation with 255 rotten segments, `migrate FILE` was still refused after 205 s, since no ledger had yet said that it lacked the catalog.
- **Cause:** a survey took one list, and read it backwards until a file was sound. The nodes dropped all the rotten ones within a second, but each read of one took most of a second to fail.
- **Fix:** a survey lists again after 8 failed reads, then after 16, and so on. A file that has failed is not read again, and still raises a doubt while it is listed. In that simulation the catalog now opened after 80 s.
- **Tests:** `TestASurveyDoesNotReadAllThatTheNodesHaveDroppedMeanwhile` in `internal/ledger/archive`. `TestASurveyDoubtsAnEndThatStaysListedAndUnreadable` holds the other side.
- **Cost:** a few more lists, only when many reads fail.
