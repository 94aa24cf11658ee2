# Recovering from the loss of etcd

The options here were weighed on paper. The evidence is `test/recovery_test.go`; how to use it is in docs/recovery.md.

## An empty etcd looks like a new cluster

Left alone, healers would open volumes 1, 2, 3 again, drop the old slots of those ids as strays, and have an empty
catalog call every stripe dead. One erased catalog group would do the last by itself, and answer `NoSuchKey` besides.

So every catalog transaction checks a stamp, and a healer stamps the groups only when the map is empty and the nodes are
too. Its first form asked only the healer's own site. That is not enough: a site that was erased along with etcd is blank,
and its healer would found a new cluster over the other three. It now takes a census of all sites.

## A logical backup, not etcd's snapshots

Snapshots are quick, but each group's is from a different moment, and they cannot cover one prefix of a user's own etcd.
Either way the hard part is to merge with what the nodes hold, which needs the records one by one. The backup has only
objects, uploads and parts; references and samples follow from them. The log of released stripes is saved first, or else an
object deleted just before the backup, whose space is not yet freed, would look like a new write.

## Parts do not say that an upload was completed

The aws CLI sends anything over 8 MB in parts, so this is most of the data. Joining parts 1 to N would publish a truncated
object whenever an upload was under way. Guessing from a short last part fails on exact multiples. Leaving the uploads open
would be safe, but the objects would be gone. So completing an upload now writes a trace of a few hundred bytes that names
the chosen parts. That costs one more small write for each multipart object. Empty objects get one too.

## Which version is current

Fragments say when a write began, not whether or when it was committed. Putting each request's condition in its label and
replaying them would refuse the losers of races. But it would also refuse an acknowledged `If-None-Match` that followed a
delete, which leaves no trace. So the latest write wins, and what it displaces is kept in another bucket.

Deletes since the backup are the gap that remains. Closing it would take a write to the nodes for every delete.
