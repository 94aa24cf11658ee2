# A backup is a copy of the archive's own files

## The problem

A backup listed objects and uploads while writes went on. It had no marks, vacancies or queues, and its loader made those up. Buckets and uploads that changed during the listing needed rules of their own.
Each new kind of row would have broken it again, and Object Lock, lifecycle and encryption all add rows.

## The options

| option | why or why not |
|---|---|
| Add each kind of row to the list | It stays a picture of no single moment, and each feature must remember it. |
| Load a store on the operator's machine, and save a new checkpoint of that | It proves that the backup loads, and gives exact counts. But every backup then needs a ledger's disk and time. Not built. |
| **Copy the last checkpoint and the segments after it** | Chosen. It streams, has every row as of one entry, and is encrypted already. |

## How it works

The backup does what empty ledgers would do, through a storage that records each file that is read. So it has no rule of its own for which files are needed, or for which history they are of.
It also keeps the whole list of names, since a survey goes by names that it does not read. To load it, the same survey runs on a storage over the file.

Segments are read before the checkpoint's pieces. The ledgers merge them within a minute, while a large checkpoint may take hours to copy.

Two things are still done to the loaded catalog, because they concern what happened *after* the backup:

- Packing and recoding erase originals, so records must follow their objects to the copies. Only the keys that have such copies are looked at, and only their changed rows are written.
- Keys and buckets are held back, as after an accepted loss.

## What it costs

- A backup needs a gateway and the nodes, and fails if their log is in doubt. Before, it needed only the ledgers.
- Its counts come from the ledgers just before the copy, since the files are not opened.
- Until a cluster has format 3, the old kind is written, so that 0.2.1 can read it. The old loader stays, frozen.

## Wrong guesses

- **That the accepted loss's path would do for loading.** That leaves objects which were packed later to `restore --lost-objects`. Loading an old backup has always followed them unasked, and without that their packs would be erased as unreferenced.
- **That it would close [a known issue](bug-loss-after-a-backup-is-unnamed.md).** It brings what a fix needs, but does not make one: see there.
