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
The price is paid in a bucket that is over a day old, once marks have been swept: a key whose cell has seen a delete in the bucket's life gets a recent date, although it never existed. The report names those keys. A row for each bucket would end that, but only once every gateway writes it, so it needs a new format as well as a write in every delete.

## Where a run goes on

A file of progress can be lost, or be of another bucket's life. So each copy has a hash of its original's id, ETag and date, and versions are copied oldest first. Until 0.3.0 the newest one here said how far its key had come, which [deletes and late uploads made wrong](bug-import-infers-progress.md). A run now compares all versions.
The two listings are walked side by side, so a key that is done costs the archive no call. A source that lists in another order costs one for each key that is out of place.

That listing may be hours old when a key's turn comes. `If-Match` would not do as the guard: a client may write the same bytes with other headers, and a delete marker has no ETag. So each change names the hash that it must follow, and the commit checks it. The same check makes a lost answer, and two runs at once, harmless.

At first any hash that the source did not list was taken for a version that had been overwritten there. So importing a second bucket into the same one erased the first's objects of the same names. A copy now also has a hash of its server and bucket, which counts only in that case, so that a server's other name does no harm elsewhere.

If the last copy's original is gone, a run copies all that lies above the last version which both sides have. It once went on from that copy's date, and so refused a successor that S3 had dated by the start of its upload.

At first, too, tags and locks were taken from the headers of the GET. S3 leaves those out if the key may not read them, so locked versions arrived unlocked, with no error. Each is now asked for by itself, at one more request a version, or three in a bucket with Object Lock.

## What clients have deleted

| option | |
|---|---|
| The key's own mark alone | It lasts for a day, and says nothing of which version went. An import of a large store takes longer. |
| A note in the version that a delete uncovers | Free, but a delete that empties the key uncovers nothing. |
| A row for each imported version | Exact, but it adds a row to every imported object for good. |
| How far the last whole run came | It infers progress again, and any failed key makes it wrong. |
| **A row for each imported version that is removed, and the mark for other deletes** | Written in the removal's own transaction, where all removals pass. It costs about 50 bytes and the bucket's name until the bucket is deleted, and nothing for data that was not imported. |

The commit checks both, so a delete that races a copy wins. No new format is needed: 0.3.0 ignores the rows, and only fails to write them.
An import's own aborts date the mark too. To send them to the shared cell instead would have needed no row, but a restore would then set aside other keys' lost objects. So they write a row beside the mark, in the same revision, and any other write of the mark ends that equality.

Erasing a key here used to be the way to take the source's. A run can no longer tell that from a client's delete, so `--take-source` says it.

## Tags and locks that change later

A difference does not say which side has changed. So a copy records a digest of the tags, the retention and the hold that the import gave it. What is still so here follows the source, and the amendment checks that as it commits.
A flag that clients' amendments set would be smaller, but 0.3.0 would not set it, and its absence would mean "unchanged". A digest that 0.3.0 has dropped means "unknown".
A hold is never lifted, since a client that has set it here again leaves no trace.

## Proof

A whole object goes with its ETag as `Content-MD5`, so the gateway refuses other bytes. A multipart one is cut where `HEAD ?partNumber` says, and is completed only if its parts' MD5s give the ETag. The command itself hashes nothing and keeps no object in memory. Guessing a part's size where the source does not tell it was not built.

The source is read with the SDK's client. That gives versions and delete markers in two lists, and S3's dates have whole seconds, so their order is taken from the document as it passes.

A store whose ETags only look like MD5s cannot be told from a damaged one by its bytes. To trust any source on which the first few proofs all fail would let a faulty proxy through with exit 0. MinIO's random ETags are UUIDs, which its listing shows with no bytes read. Any other store takes `--read-twice`.

## SeaweedFS's listing

With more than 1,000 versions in a real SeaweedFS 4.18, a run left out 149 of 1,157 and exited with 0. That store fills a page in the order of its directories, sorts it, and goes on after the greatest key. Any client's paged listing skips those keys.

| option | |
|---|---|
| Check against the plain listing, which is right | It has no key whose newest version is a delete marker. |
| Refuse more than a page | No real bucket could move. |
| List every source a folder at a time | One request after another for each folder, on stores that need none. |
| **Do that only for SeaweedFS, and only below a page that is truncated** | Inside a folder it can still skip `img` beside `img.aux`, so each key that a page's last one extends is asked for by itself. |

If a page's worth of keys extend one, no listing reaches its versions, and it is named as a failure. `TestEachKeyOfSeaweedFSIsListedWholeOrNamed` tries random keys on a model of that paging.

SeaweedFS also dates a version anew when its hold or retention changes. A mark hashes the date, so such a version looked like another, and was copied again. Marks without the date would not have matched those of 0.3.0. So a version with a real id that matches no mark is tried with the dates of the copies that match no version.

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

A large object that is broken off begins again. Keys that the source has lost are named and not deleted. A backup has no record of deletes. A version that belongs under an imported one cannot be put there.
