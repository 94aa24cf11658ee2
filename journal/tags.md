# Tags, and copies that change only headers

**Problem.** One tagged object stopped `mc mirror --preserve`, and 0 of 15 of Ceph's s3-tests for tags passed. A new `Cache-Control`, or rclone's new modification time, sent 1.67 times the object between sites.

**A version's tags** are in its record, and change by an amendment ([two doors](two-doors.md)). The gateway guesses the record from its own site's ledger, so a change is one round trip between sites and its log. Without a version id the change also compares the key's current record, or it could land on a version that had just been covered.

**A bucket's tags** have a row of their own. They can be 57 kB, and the bucket's record is read with every key.

**Write-once buckets refuse changes of tags.** Their objects are read with no quorum, on the ground that they never change.

| option | why not |
|---|---|
| Allow changes, and read tags with a quorum | `x-amz-tagging-count` on a GET would be up to 5 s old, and clients go by it to decide whether to ask for the tags. |
| Leave that header out there | The same wrong answer, for good. |
| Acknowledge a change only after 5 s | Right, but no pipeline could use it. |

**A copy onto its own key** is a replacement whose new record takes over the old one's stripes. An amendment would not do, since the date must move, and dates are ordered by the replacement's rules. The stripes are read in each try, so packing in between is not undone. `Condition.Still` now compares tags too, or the copy could undo a change of them.

- The labels keep the former headers, and a search would have put those back under the key. The copy marks its key as a refusal does, so such an object is set aside.
- A change of tags left no such mark at first. A simulation showed a restore giving back a tag that had been taken off, and a lifecycle rule then erasing the object. It marks its key too now, and a copy for packing is refused if the tags have changed since its label was made.
- An object in parts keeps its ETag, where S3 gives a copy the MD5 of its bytes. That would take reading them all, and large objects are the ones that gain.
- With versioning the bytes are still copied. Two versions would share stripes, which needs references with suffixes and vacancies that count owners.
- A copy that changes nothing still writes the bytes, since that is how an old object gets today's format.

**Times.** Medians of 11 requests by boto3, taken in turn, in a lab of 32 nodes with sites 30 ms apart, on four cores of a busy machine. They show the order of magnitude, and are no benchmark.

| request | 1 kB | 60 MB |
|---|---|---|
| PutObjectTagging | 146 ms | 146 ms |
| PutObjectRetention | 123 ms | 149 ms |
| a copy onto its own key, with other headers | 185 ms | 184 ms |
| the same, when it writes the bytes anew (3 requests) | | 1,060 ms |
| a PUT with versioning | 204 ms | |
| a PUT with a default retention, a tag and an event | 193 ms | |

In virtual time, with sites 30 ms apart, the medians of seven small requests are exact (`TestLocksTagsAndEventsAddNoWait`): 122 ms for a PUT, with or without a lock, a tag and an event, and 91 ms to change tags, a retention or a hold. An event arrives as its PUT is answered. The first after a rule is put can take a second.

**An in-place copy's ETag** was looked at again. S3 gives the copy of an object in parts the MD5 of its bytes, but its documentation also says that an ETag follows only the contents. That MD5 cannot be had without reading every byte, which is what such a copy is to avoid. So it stays.

**Clients.** mc (`mirror --preserve`, `tag`, `retention`, `legalhold`, `event`) and OpenTofu 1.11 with the AWS provider 6.46 (apply, an empty plan, update, destroy) were tried by hand. The aws CLI and boto3 are in `TestRealClientsUseLocksTagsAndEvents`.
