# Narrow keys, public buckets and CORS

**Problem.** A key opened whole buckets, and one that could write could also delete. A web map could read nothing: there was no anonymous access and no CORS.

## Public reading is a key

| option | what withdrawing it needs |
|---|---|
| A flag in the bucket's record | Its own rule for a site that is cut off, its own nonce for a restore to ask the nodes about, and its own unconfirmed state. Keys have all three already. |
| S3's bucket policies | The same, and a language in which a mistake publishes too much. |
| **An access key, `public/BUCKET`, for unsigned requests** | Nothing new. It is revoked, cached, saved and restored by the same code. |

Grants go by name, so whoever made a bucket of the same name later would have found it public. The transaction that deletes a bucket therefore revokes that key. The key also has its bucket's time of creation, so a restore drops one that was an earlier bucket's, and `key confirm --all` leaves it out.

## The ways round a narrow key

| way | answer |
|---|---|
| An overwrite is a delete. | For a key that may only add, the key's absence is a condition of the commit, so it also loses a race. That holds for a copy and a completion too. |
| Another's multipart upload can be aborted, or completed with half its parts. | An upload remembers the key that began it, if that may only add, and such a key touches no other. |
| A copy reads, and a batch names keys in its body. | The source, and each key, are judged by themselves. |
| A listing shows names. | It is judged by its prefix. Every grant includes reading, so there is never a hidden name below a readable prefix, and nothing needs filtering. |

The price of the last is that there is no key which can write and not read.

## CORS

The rules are in the bucket's record, so backups and restores carry them. Each group's copy of that record is read with every key, which is why they are limited to 4 KiB.
Only a request with an `Origin` looks them up, at its own site and at most once a second. A rule that matches is [confirmed to be this bucket's](bug-remade-bucket-keeps-cors.md). A restore does not hold them back as it does keys, since they open nothing without a key.

## Real clients

`TestWhatAnArchivesUsersExpect` has Chromium read one tile of a cloud-optimised GeoTIFF by ranges from another origin, and upload with a presigned URL. Once, by hand, OpenLayers 10.11 drew
a 4,096-pixel GeoTIFF from a lab's public bucket in four requests, with the rules in docs/s3.md. Ceph's s3-tests went from 236 passes to 242. Six more now reach a part's checksum, which a completed object does not keep.
