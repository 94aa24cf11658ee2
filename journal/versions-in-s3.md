# Versions as users meet them

A mistaken `rm --recursive` was final. [The catalog](versions.md) now keeps versions. This entry is about who may erase them, and how a prefix is put back.
The options below were weighed by reasoning, and only the chosen ones were built.

## Who may erase a version

| option | for | against |
|---|---|---|
| whoever may delete the key | simplest | `rclone purge` deletes by id, so one mistyped command with an ingest key would defeat versioning |
| the root key alone | safest | clean-up jobs would be given the root key |
| a new grant | exact | a new stored value, and a key that may delete its bucket could no longer empty it |
| **a key that may write all of the bucket** | no new concept, and prefix keys are safe as they stand | a client that must overwrite anywhere in the bucket cannot be kept from erasing |

A limited key may remove a delete marker, so that its user can undo their own mistake. That is decided by a lookup before the delete, which is safe because an id never names anything else. `null` does, so it is the owner's.
Readers without a key may name no version. The first try refused them `?versionId=null` too, which an existing test showed to work in a bucket without versioning. There the id is dropped, and not merely allowed, since versioning may be enabled between the check and the read.

## How `undelete` brings a version back

| option | bytes moved | against |
|---|---|---|
| erase all that is newer | none | destroys data if the time is wrong |
| move the old record to the top | none | changes the order or the id of a version that clients have seen |
| a new record that shares the old stripes | none | a stripe has one owner, on which all garbage collection rests |
| always copy | all | undoing the delete of a petabyte needs another petabyte |
| **remove markers if that is enough, or else copy** | those of overwritten objects | a removed marker is gone from the history, so a time that was too early cannot be corrected by a later one |

It lists through the catalog, whose dates have milliseconds where S3's have seconds. It copies through S3, so that quotas, admission and the access log apply, and no second write path exists.
A multipart object is copied in its original parts, which keeps its ETag. A second run therefore recognises its own copies, and the command needs no state. It holds one page of 1,000 versions.

Objects made after the time stay by default, since ingest usually goes on after a mistake.

On a lab with 2 ms between sites, on a heavily loaded machine, one run removed 2,195 markers in 7.1 s, and a dry run over 2,500 keys took 0.4 s. It has not been tuned, or tried at scale.

Review found that a mistyped prefix, or a time after the delete, printed zeros and succeeded. The first is now an error, and the second says when the objects were deleted.
`aws s3 ls` prints local times without a zone, and our other commands read such a date as UTC. Here that would pick the wrong versions, so it is refused unless both readings agree.

## An answer that begins early

A slow copy or completion sends its headers [before it commits](long-answers.md), and `x-amz-version-id` is a header. Leaving it out would make the answer depend on speed, and waiting would bring back the time-outs.
So the id is drawn at admission. If the outcome differs, because versioning was changed meanwhile, the answer ends in a 503.

## What remains

`undelete` checks that versioning is enabled before each copy. If the owner suspends it while a copy is under way, that copy replaces the key's null version, as any write would.
