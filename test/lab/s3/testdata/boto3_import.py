"""Fills a source, or compares it with its copy: fill URL BUCKET, or compare URL BUCKET URL BUCKET. Both servers take the same key."""
import datetime
import gzip
import hashlib
import os
import sys
from typing import Any

import boto3


def in_parts(s3: Any, bucket: str, key: str, sizes: list[int], **extra: Any) -> None:
    upload = {"Bucket": bucket, "Key": key, "UploadId": s3.create_multipart_upload(Bucket=bucket, Key=key, **extra)["UploadId"]}
    parts = [{"PartNumber": n, "ETag": s3.upload_part(**upload, PartNumber=n, Body=os.urandom(size))["ETag"]} for n, size in enumerate(sizes, 1)]
    s3.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})


def fill(url: str, bucket: str) -> None:
    s3 = boto3.client("s3", endpoint_url=url)
    s3.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)
    for step in "put", "put", "delete", "put", "delete":
        for key in ["a b+c/50% ü&=.txt", "deleted"][step == "delete":]:
            s3.put_object(Bucket=bucket, Key=key, Body=os.urandom(100)) if step == "put" else s3.delete_object(Bucket=bucket, Key=key)
    s3.put_object(Bucket=bucket, Key="empty")
    s3.put_object(Bucket=bucket, Key="folder/")
    s3.put_object(Bucket=bucket, Key="page", Body=gzip.compress(b"text"), ContentEncoding="gzip", ContentType="text/html", CacheControl="no-store",
                  Metadata={"by": "ana b"}, Tagging="sensor=oli&checked=yes+%2B+no", ChecksumAlgorithm="SHA256")
    s3.put_object(Bucket=bucket, Key="locked", Body=b"kept", ObjectLockMode="GOVERNANCE", ObjectLockLegalHoldStatus="ON",
                  ObjectLockRetainUntilDate=datetime.datetime(2134, 1, 1, tzinfo=datetime.timezone.utc))
    in_parts(s3, bucket, "scene", [7], ContentType="image/tiff")
    in_parts(s3, bucket, "scene", [(5 << 20) + 1, 6 << 20, 3], ContentType="image/tiff", Metadata={"by": "bo"}, Tagging="level=1")


def describe(url: str, bucket: str) -> list[Any]:
    s3, all_versions = boto3.client("s3", endpoint_url=url), []
    listed = s3.list_object_versions(Bucket=bucket)
    for v in sorted(listed["Versions"] + listed["DeleteMarkers"], key=lambda v: (v["Key"], v["LastModified"])):
        seen = {name: v.get(name) for name in ("Key", "LastModified", "IsLatest", "ETag", "Size")}
        if "ETag" in v:
            version = {"Bucket": bucket, "Key": v["Key"], "VersionId": v["VersionId"]}
            got = s3.get_object(**version, ChecksumMode="ENABLED")
            seen |= {name: got.get(name) for name in ("ContentEncoding", "ContentType", "CacheControl", "ChecksumSHA256", "ObjectLockMode",
                                                      "ObjectLockRetainUntilDate", "ObjectLockLegalHoldStatus")}
            seen |= {"date": got["LastModified"], "metadata": {k.lower(): v for k, v in got["Metadata"].items()},
                     "bytes": hashlib.sha256(got["Body"].read()).hexdigest(),
                     "tags": sorted((t["Key"], t["Value"]) for t in s3.get_object_tagging(**version)["TagSet"])}
        all_versions.append(seen)
    return all_versions


if sys.argv[1] == "fill":
    fill(*sys.argv[2:])
else:
    for there, here in zip(describe(*sys.argv[2:4]), describe(*sys.argv[4:6]), strict=True):
        assert there == here, f"\n{there}\n{here}"
