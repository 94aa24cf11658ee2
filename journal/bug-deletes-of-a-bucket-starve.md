# Deletes of one bucket starved each other

**Fixed.** When several clients deleted one empty bucket at once, most got 503 from a sound cluster, and the bucket often stayed.

- **How it showed:** With three clients, 13 of 24 requests failed after about 10 s.
- **Found by:** a script on real processes.
- **Cause:** Each try marked the bucket as closing anew, which failed its rival's last step. The rival then did the same.
- **Fix:** A delete that finds the bucket closing goes on from that record. It still closes every group, and then checks that all are empty.
- **Test:** `TestTwoDeletesOfABucketDoNotHinderEachOther` in internal/meta/catalog.
- **Cost:** None.
- **Not the same:** Changes of one bucket's settings [took turns](bug-settings-take-turns.md).
