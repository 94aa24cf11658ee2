# Importing a bucket

**Problem.** Moving in with rclone lost dates, multipart ETags, tags, checksums and old versions. Its check could prove a multipart object only by reading the source again.

## The old date

| option | |
|---|---|
| Set `Modified` | Restores, `undelete`, recoding and the order of racing writes go by it. A lifecycle rule would erase a bucket as it arrived, and a default retention would be over before it began. |
| User metadata, as rclone does | Only rclone would see it. |
| **A field of its own, which is only shown** | It lies in the headers, so the upload, the label, packing and a restore carry it with no code of theirs. A copy drops it. |

Conditional reads go by the date that is shown. The record already said until when a key may have shown a later date, so an import after a delete gives no false 304. Only the first key may set the field, since it backdates an object.

### A key's date must not go back

At first, an import after a delete set the key's date back, and the promise that it never does was given an exception. That was withdrawn.

| option | |
|---|---|
| Keep the dates only in a bucket that the import has made | A client can still write and delete a key there, and a second run could not tell. |
| Go by the key's cell, which dates the last delete of any key that shares it | Sound, and needs no further read. But a group has 65,536 cells, so on a cluster that deletes much every date would be lost. |
| A row for each bucket that dates its last delete | Exact for a bucket without deletes, but it is a new stored row, and one more write in every delete. Not built. |
| **Go by the key's own mark, and by the cell where that may have been swept** | One more read of the nearest ledger for a key's first version. A delete from before the bucket was made does not count. |

The copy shows the later of its own date and that bound, and never an earlier one than the version below it, since S3 dates a multipart object by its upload's start.
The price is paid in a bucket that is over a day old, once marks have been swept: a key whose cell has seen a delete in the bucket's life gets a recent date, although it never existed. The report does not count those.

## Where a run goes on

A file of progress can be lost, or be of another bucket's life. So each copy has a hash of its original's id, ETag and date, and versions are copied oldest first: the newest one here says how far its key has come.
The two listings are walked side by side, so a key that is done costs no call. A source that lists in another order costs one for each key that is out of place.

That listing may be hours old when a key's turn comes. `If-Match` would not do as the guard: a client may write the same bytes with other headers, and a delete marker has no ETag. So each change names the hash that it must follow, and the commit checks it. The same check makes a lost answer, and two runs at once, harmless.

At first any hash that the source did not list was taken for a version that had been overwritten there. So importing a second bucket into the same one erased the first's objects of the same names. A copy now also has a hash of its server and bucket, which counts only in that case, so that a server's other name does no harm elsewhere.

If the last copy's original is gone, a run goes on from its date. For a while that was the date that is shown, which a delete here may have raised. The run then silently left out the source's older versions, or said that the source had gone back. The record now has both dates.

At first, too, tags and locks were taken from the headers of the GET. S3 leaves those out if the key may not read them, so locked versions arrived unlocked, with no error. Each is now asked for by itself, at one more request a version, or three in a bucket with Object Lock.

## Proof

A whole object goes with its ETag as `Content-MD5`, so the gateway refuses other bytes. A multipart one is cut where `HEAD ?partNumber` says, and is completed only if its parts' MD5s give the ETag. The command itself hashes nothing and keeps no object in memory. Guessing a part's size where the source does not tell it was not built.

The source is read without the SDK's client. That gives versions and delete markers in two lists, and S3's dates have whole seconds, so their order would be lost.

## Speed

From one MinIO into a default lab with uncapped links, on 32 cores, all in memory. Three runs of each in turn, on new data, and every copy was compared byte for byte. rclone wrote to the program of 5a7ec521, so the gateway's own gains are in these figures too.

| | rclone, 16 transfers as in the guide | rclone, 128 | `regrow import` |
|---|---|---|---|
| 1,500 objects, half under 8 kB | 20.9 to 21.2 s | 3.7 to 3.9 s | 3.2 to 3.6 s |
| the same again, with nothing to do | 7.2 to 7.5 s | not run | 0.4 s |
| 20 objects of 30 to 90 MB, in parts of 8 MiB at the source | 2.5 to 3.6 s | not run | **4.9 to 5.5 s** |

**Large objects took about twice as long as with rclone.** The limit was 16 requests, whatever their size. So import had 128 MiB of parts under way where rclone had 16 whole objects, and the 160 or so parts took ten rounds, each with its trips between sites, where rclone took two.

A request now counts by its length, from 16 to 64 MiB, against a total of 1 GiB. So 64 short parts go at once, and the most that a gateway is asked to hold is as before. In virtual time, 20 objects of eight parts take 3 rounds where they took 10 (`TestMoreShortPartsGoAtOnceThanLongOnes`). The table's runs were not repeated, so it is not shown that the gap is closed.
On two cores of a busy machine, with gateways of the least memory, 12 objects of 48 MiB took 7.8 to 9.4 s before and 8.0 to 8.6 s after, in three runs each in turn. That shows no gain, but also that such a gateway copes: no key failed, and the last copy compared equal.

Sending a multipart object in one request would spare its commits too. But its ETag depends on where it was cut, so the gateway would have to be told that.

## Left open

A large object that is broken off begins again. Tags and locks that change later leave no trace in a listing, so a second run misses them. Keys that the source has lost are named and not deleted.
