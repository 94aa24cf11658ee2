"""Writes through one gateway and reads through another: boto3_client.py URL URL BUCKET."""

import base64
import hashlib
import io
import os
import sys
import urllib.request

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

here, there = (boto3.client("s3", endpoint_url=url, config=Config(signature_version="s3v4")) for url in sys.argv[1:3])
bucket = sys.argv[3]


def at(key):
    return {"Bucket": bucket, "Key": key}


def refused(code, call, **arguments):
    try:
        call(**arguments)
    except ClientError as e:
        assert e.response["Error"]["Code"] == code, e.response
    else:
        raise AssertionError(f"{call.__name__} was not refused with {code}")


data = os.urandom(100_000)
sha256 = base64.b64encode(hashlib.sha256(data).digest()).decode()
etag = here.put_object(
    **at("small"), Body=data, ContentType="image/tiff", Metadata={"scene": "7"}, ChecksumAlgorithm="SHA256"
)["ETag"]
assert etag == f'"{hashlib.md5(data).hexdigest()}"'
got = there.get_object(**at("small"), ChecksumMode="ENABLED")
assert got["Body"].read() == data
assert (got["ContentType"], got["Metadata"], got["ChecksumSHA256"]) == ("image/tiff", {"scene": "7"}, sha256), got
assert there.get_object(**at("small"), Range="bytes=10-19")["Body"].read() == data[10:20]
refused("304", there.get_object, **at("small"), IfNoneMatch=etag)
refused("PreconditionFailed", there.get_object, **at("small"), IfMatch='"other"')
refused("BadDigest", here.put_object, **at("small"), Body=b"other", ChecksumSHA256=sha256)
refused("NotImplemented", here.put_object, **at("small"), Body=b"other", ServerSideEncryption="aws:kms")
assert here.head_object(**at("small"))["ServerSideEncryption"] == "AES256"
refused("NoSuchKey", there.get_object, **at("absent"))

# boto3 sends, copies and fetches this one in parts.
large = os.urandom(20_000_000)
here.upload_fileobj(io.BytesIO(large), bucket, "large", ExtraArgs={"Metadata": {"scene": "8"}})
assert there.head_object(**at("large"))["ETag"].endswith('-3"')
there.copy(at("large"), bucket, "copy")
fetched = io.BytesIO()
here.download_fileobj(bucket, "copy", fetched)
assert fetched.getvalue() == large

url = here.generate_presigned_url("put_object", {**at("by url"), "ContentType": "text/plain"})
urllib.request.urlopen(urllib.request.Request(url, data, {"Content-Type": "text/plain"}, method="PUT"))
assert urllib.request.urlopen(there.generate_presigned_url("get_object", at("by url"))).read() == data

for listing in "list_objects", "list_objects_v2":
    pages = there.get_paginator(listing).paginate(Bucket=bucket, PaginationConfig={"PageSize": 3})
    keys = [o["Key"] for page in pages for o in page["Contents"]]
    assert keys == ["by url", "copy", "large", "small"], keys
deleted = here.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in keys]})
assert len(deleted["Deleted"]) == len(keys), deleted
