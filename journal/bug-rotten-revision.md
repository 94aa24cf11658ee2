# One flipped bit in one member lost acknowledged writes

**Fixed.** A bit that flipped in a revision number in one running etcd member let that member alone apply a write and acknowledge it, after which the whole group was fenced. Also known as `flipped_revision`.

- **How it showed:** One site's PUTs got 200, the other sites said NoSuchKey, and ten seconds later every request to the group got 503.
- **Cause:** Each member decides a transaction by its own copy of the records compared. The checksum covers only key and value, and only a client checked it. A rotten value that is compared, such as the group's stamp, likewise made one member skip other sites' writes and give stale reads.
- **Fix:** etcd's store is wrapped (internal/meta/store.go). Revisions come from the index in memory, so the member takes the same branch as its peers; the scrub still reads the file, and replaces it later. If a compared value fails its checksum, the member holds back every answer until a peer confirms the record, and gives its database up if they outvote it. etcd has no hook there, so two private fields are set by reflection: a new etcd that renames them fails every test of the package.
- **Test:** `TestARottenRevisionInOneMemberLosesNoAcknowledgedCommit`, `TestAFlippedRevisionInOneMemberLosesNoAcknowledgedWrite`, `TestAMemberWithARottenRecordGivesNoStaleAnswer` and `TestAValueThatWasWrittenWithABadChecksumStopsNoMember` in internal/meta/store_test.go.
- **Cost:** A second look into the index for each read, and a CRC for each record compared. Not measured. No format changes.
- **Not covered:** A watcher that catches up on past events reads their revisions from the file. Your own etcd has none of this.
- **Tried to break it:** A second engineer, who wrote none of it, read the paths of compaction, snapshots and nested transactions, and gave every member a value with a bad checksum while the leader paused. Members that could not reach their peers took that for guilt, and sound databases were replaced. They now wait for a verdict.

Changed test: the first two waited until the member *served* the rotten revision, which it now never does. They wait until its file holds it. Their demands are the same, and both still fail without the fix.
