"""Uses locks and tags through boto3: URL BUCKET. The bucket must have a default retention in governance mode."""
import datetime
import io
import os
import sys

import boto3
from botocore.config import Config

url, bucket = sys.argv[1:]
s3, name = boto3.client("s3", endpoint_url=url, config=Config(signature_version="s3v4")), {"Bucket": bucket, "Key": "scene"}


def refusals(version: str, bypass: bool) -> list[str]:
    answer = s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": "scene", "VersionId": version}]}, BypassGovernanceRetention=bypass)
    return [error["Code"] for error in answer.get("Errors", [])]


until = datetime.datetime(2134, 1, 1, tzinfo=datetime.timezone.utc)
first = s3.put_object(**name, Body=b"first", ObjectLockMode="GOVERNANCE", ObjectLockRetainUntilDate=until, ObjectLockLegalHoldStatus="ON")["VersionId"]
s3.upload_fileobj(io.BytesIO(os.urandom(9 << 20)), bucket, "scene", ExtraArgs={"Tagging": "sensor=oli"})
assert s3.get_object_retention(**name, VersionId=first)["Retention"] == {"Mode": "GOVERNANCE", "RetainUntilDate": until}
assert s3.head_object(**name)["ObjectLockMode"] == "GOVERNANCE"
assert s3.get_object_tagging(**name)["TagSet"] == [{"Key": "sensor", "Value": "oli"}]
s3.put_object_tagging(**name, Tagging={"TagSet": [{"Key": "checked", "Value": "yes + no"}]})
assert s3.get_object(**name, Range="bytes=0-0")["TagCount"] == 1

assert refusals(first, bypass=True) == ["AccessDenied"]
s3.put_object_legal_hold(**name, VersionId=first, LegalHold={"Status": "OFF"})
assert refusals(first, bypass=False) == ["AccessDenied"]
assert refusals(first, bypass=True) == []

s3.put_bucket_tagging(Bucket=bucket, Tagging={"TagSet": [{"Key": "team", "Value": "légal"}]})
assert s3.get_bucket_tagging(Bucket=bucket)["TagSet"] == [{"Key": "team", "Value": "légal"}]
