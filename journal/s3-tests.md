# Ceph's s3-tests

## The whole suite, before versioning

This is the usual suite for S3 compatibility. We ran `test_s3.py` and `test_headers.py` of [s3-tests](https://github.com/ceph/s3-tests) at `8f0ae7b`, with boto3 1.43.11,
against a default lab. The suite's other files test IAM, STS, SNS and S3 Select, and were not run.

| tests | |
|---:|---|
| 242 | pass |
| 486 | fail on something that is not offered, and were told `NotImplemented` |
| 93 | skip themselves: Ceph's own logging, storage classes and the like |
| 62 | fail otherwise, as below |
| 883 | in all |

Some of the 486 are about operations that we do offer, but first set an ACL. Those of presigned URLs' expiry and most of those of CORS are among them,
and `internal/gateway/s3` tests both itself. With `regrow bucket public` in place of the ACL, four of the six that test CORS with signature version 4 and one account pass. The other two list a bucket without a key.

| tests | why they fail |
|---:|---|
| 25 | They use signature version 2 (`*_aws2`, `*_v2`), which is refused with a message that says so. |
| 8 | They need a second account that owns buckets (`*_tenant*`, `*_nonowner`, `*_not_owned_bucket`, `put_bucket_logging_*`). There is one owner, and keys. |
| 6 | `multipart_use_cksum_helper_*`, `get_multipart_checksum_object_attributes`: they ask for each part's checksum after the upload is complete, and we keep only the whole object's. |
| 5 | They remove `Authorization` or `Content-Length` before boto3 adds it, so the request is a good one. Ceph fails them too. |
| 3 | `*_get_part`: a part number past the end gets 416 `InvalidPartNumber`, and they expect 400. |
| 2 | `bucket_create_exists`, `bucket_recreate_not_overriding`: making a bucket again gets 409 `BucketAlreadyOwnedByYou`, and they expect success. |
| 2 | `delete_objects_if_match_size`, `_last_modified_time`: those conditions get `NotImplemented` for their key. |
| 2 | `object_create_*amz_date*`: the signature's time must be in its own ISO 8601 form, not an HTTP date. Ceph fails them too. |
| 1 | `delete_object_if_match`: a conditional delete of an absent key gets 404, and it expects success. |
| 1 | `100_continue`: we say 100 Continue before we check the signature. The refusal follows. |
| 1 | `object_write_with_chunked_transfer_encoding`: a body of unstated length gets 411. |
| 1 | `multipart_resend_first_finishes_last`: it names part 1 twice, once by a replaced ETag, and gets `InvalidPart`. |
| 1 | `object_raw_put_authenticated_expired`: a negative lifetime gets 400, and it expects 403. |
| 1 | `list_buckets_anonymous`: 403, and it expects an empty list. |
| 1 | `delete_marker_nonversioned`: we send no `x-amz-delete-marker: false`. |
| 2 | `object_read_unreadable` expects a valid UTF-8 key to be refused, and `object_set_get_unicode_metadata` expects UTF-8 back as Latin-1. Ceph fails them too. |

To repeat it, copy the suite's sample configuration. Give `[s3 main]` the lab's root key with `regrow` as its user id and
display name, and give `[s3 alt]` and `[s3 tenant]` each a key from `regrow key create --write nothing`. Then:

    BOTO_DISABLE_CRT=true S3TEST_CONF=lab.conf pytest s3tests/functional/test_s3.py s3tests/functional/test_headers.py

We ran it with `-n 12`, and `test_list_buckets_paginated` by itself, since it needs a cluster without buckets.

## The part on versioning

We ran `test_s3.py` at `5b39871`, with boto3 1.43.107, against a lab of 32 nodes:

    pytest s3tests/functional/test_s3.py -k '(version or delete_marker or current_if) and not lifecycle and not logging and not object_lock'

At first 30 of 47 passed. One failure was mended: a conditional delete of a version that is already gone now succeeds, so that it can be repeated. The whole suite was not run again.

| tests | |
|---:|---|
| 31 | pass |
| 8 | delete on condition of a size or a date, which gets `NotImplemented` |
| 3 | read an ACL. One of them stops earlier, when it makes its bucket a second time |
| 2 | `*_current_if_match`: a conditional delete of an absent key gets 404, as above |
| 1 | `versioning_concurrent_multi_object_delete` makes its bucket a second time, and gets 409. It passes with that call taken out |
| 1 | `delete_marker_nonversioned`, as above |
| 1 | skips itself |

## The parts on locks and tags

We ran `test_s3.py` at `5b39871`, with boto3 1.26.27, against a lab of 32 nodes:

    pytest s3tests/functional/test_s3.py -k '(object_lock or tagging or tags or _tag) and not lifecycle and not logging'

| tests | |
|---:|---|
| 51 | pass, all those named `object_lock` among them |
| 11 | need a bucket policy: `bucket_policy_*` (8), `get_tags_acl_public`, `put_tags_acl_public` and `delete_tags_obj_public` |
| 2 | need form uploads: `post_object_tags_*` |

## Locks, tags and lifecycle together

The same were run again with those on lifecycle, on a lab of 20 nodes with `--lifecycle-day 10s`. Of 112, 83 pass and 12 skip themselves.

| tests | need |
|---:|---|
| 11 | a bucket policy, as above |
| 3 | `lifecycle_expiration_header_*`: a day of 24 hours, with which they [pass](lifecycle.md#with-real-clients) |
| 1 | `post_object_tags_anonymous_request`: an ACL and form uploads |
| 1 | `lifecycle_transition_set_invalid_date`: transitions |
| 1 | `delete_marker_expiration`: Ceph's own `x-amz-delete-marker: false` on a 404. S3's documentation says that the header is absent then |
