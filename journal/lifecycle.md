# Lifecycle rules: a daily pass that only suggests, and a delete that checks

## The problem

The manual told an only copy to turn versions on, and then nothing expired them. Its script had no age limit, and erased 100 versions in 19.5 s. None of the 36 lifecycle tests of Ceph's s3-tests passed.
A rule deletes data with no client to answer for it, so the design is mostly about what can change between a look and a delete.

## The design

A pass goes through the rules' prefixes and suggests removals. Each is then an ordinary delete, through the one function that removes versions, with more conditions. So locks, write-once and the marks that restores go by all hold without new code.

| what may change | the condition |
|---|---|
| The rules are replaced or withdrawn. | The bucket's record has their digest, and every change of a key already compares that record. |
| The version is overwritten, or its tags change. | Its record is compared. Packing may have moved it meanwhile, which is allowed. |
| An old version becomes current again, or one of the newest that its rule keeps. | The versions that were newest at the look must still be there: one more than the rule keeps. |
| A delete marker comes to hide something. | No older version may exist. |
| A restore gives up the withdrawal. | It halts the rules until they are put again. |

## The options

All were weighed by reasoning, and only the chosen ones were built.

| question | chosen | not chosen, and why |
|---|---|---|
| How is what is due found? | A walk of the prefixes, once a day. | A queue by date, written with each version. Its work would follow what is due. But each write would pay for a row, a new rule needs a walk anyway, and so does each change of a rule. It is the next step if passes prove too slow. |
| What guards an old version? | Some newer versions still exist. | The newest is unchanged, as for `undelete`: a key that is overwritten each second would never lose a version. Its successor is unchanged: a key's versions could then go only one after another, at four round trips each. |
| What names the rules? | A digest. | The version of the bucket's record, which a loaded backup can bring round again, so that a cache would give other rules. |
| What is a shard? | A bucket. | A fixed number of shards, which would cost idle clusters their records, and let one large bucket hold up others for days. |
| How is a rule previewed? | It is put disabled, and named. | From a file, which needs a second parser for the aws CLI's JSON, and may differ from what is then put. |
| A rule with no filter | is refused. | Taking it for the whole bucket, as some servers do. A template that lost its prefix would empty the bucket. |

S3's document is kept beside the rules, because OpenTofu compares its form: a `Prefix`, a `Filter` and an `And` of one condition mean the same and read back differently.

## What it does

In virtual time, with sites 30 ms apart, 6,000 of 12,000 objects were gone within 3 s of the rule's acknowledgement (`TestExpiryKeepsUpWithTheTargetsWrites`). That counts no processor time, and its objects have no stripes.
The limit of 3,000 a second for each gateway is below the goal for pruning.

## With real clients

Of the 48 tests of Ceph's s3-tests with `lifecycle` in their names or marks, 34 pass and 12 skip themselves for want of other storage classes. The four on `x-amz-expiration` need a day of 24 hours, and the rest `--lifecycle-day 10s`.

| test | why it fails |
|---|---|
| `test_lifecycle_transition_set_invalid_date` | It expects 400 for a transition with a bad date, and every transition gets 501. |
| `test_delete_marker_expiration` | It expects `x-amz-delete-marker: false`, which we do not send. |

At first six more failed, because they put several conditions in a `Filter` without an `And`, which S3 refuses. Those are now taken to mean that all must hold, which is the narrowest reading. `test_lifecycle_deletemarker_expiration_with_days_tag` failed one run of two, since it leaves no time for rounding up to the next day.

OpenTofu with the AWS provider 6.46 applied three rules, planned no change, and destroyed them. mc added, listed and removed four. In one run of the outside check's `lifecycle`, through faults and the loss of all metadata, 299 objects that clients saved just as they fell due all stayed, and the 64 that were left all went.

An outside tester showed one loss. An object whose tag had been removed lost its record, `restore --lost-objects` brought it back with the tag in its label, and the rule erased it. A change of tags now marks its key, so such an object is set aside.

## What is left

- One bucket has one walker. At the 100,000 records a second that other walks reach, resting half the time, 10 billion take over two days. Removals then come late, though at the full rate.
- The status's backlog counts the buckets whose pass is due, and not their objects. To count those takes the same walk as to remove them.
- A shard's record in the cluster map stays after its bucket's rules have gone.
