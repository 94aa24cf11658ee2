"""Uses versions through boto3: URL BUCKET KEY. The key must be new."""
import io
import os
import sys

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

url, bucket, key = sys.argv[1:]
resource = boto3.resource("s3", endpoint_url=url, config=Config(signature_version="s3v4"))
s3, name = resource.meta.client, {"Bucket": bucket, "Key": key}

bodies = [os.urandom(9 << 20), os.urandom(300_000), os.urandom(300_000), b""]
ids = []
for body in bodies:
    s3.upload_fileobj(io.BytesIO(body), bucket, key)
    ids.append(s3.head_object(**name)["VersionId"])
marker = s3.delete_object(**name)
assert marker["DeleteMarker"]
try:
    s3.get_object(**name)
    raise AssertionError("a deleted object was read")
except ClientError as e:
    if e.response["Error"]["Code"] != "NoSuchKey":
        raise

pages = s3.get_paginator("list_object_versions").paginate(Bucket=bucket, Prefix=key, PaginationConfig={"PageSize": 2})
assert [v["VersionId"] for page in pages for v in page.get("Versions", [])] == ids[::-1]
for version, body in 2 * list(zip(ids, bodies)):  # the second time from the cache
    assert s3.get_object(**name, VersionId=version)["Body"].read() == body

s3.copy_object(**name, CopySource={**name, "VersionId": ids[1]})
assert s3.get_object(**name)["Body"].read() == bodies[1]

for answer in resource.Bucket(bucket).object_versions.filter(Prefix=key).delete():
    if "Errors" in answer:
        sys.exit(answer["Errors"])
left = s3.list_object_versions(Bucket=bucket, Prefix=key)
assert "Versions" not in left and "DeleteMarkers" not in left
