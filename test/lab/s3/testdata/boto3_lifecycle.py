"""Makes a bucket with three versions of two keys, and a rule that is disabled, through boto3: URL BUCKET."""
import datetime
import sys

import boto3

url, bucket = sys.argv[1:]
s3 = boto3.client("s3", endpoint_url=url)
s3.create_bucket(Bucket=bucket)
s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
for key in ("kept", "raw/scene"):
    for size in (1, 2, 3):
        s3.put_object(Bucket=bucket, Key=key, Body=b"x" * size)

date = datetime.datetime(2130, 1, 31, tzinfo=datetime.timezone.utc)
dated = {"ID": "dated", "Status": "Enabled", "Expiration": {"Date": date},
         "Filter": {"And": {"Prefix": "raw/", "ObjectSizeGreaterThan": 2}}}
s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [dated]})
assert s3.get_bucket_lifecycle_configuration(Bucket=bucket)["Rules"] == [dated]
assert s3.head_object(Bucket=bucket, Key="raw/scene")["Expiration"] == 'expiry-date="Tue, 31 Jan 2130 00:00:00 GMT", rule-id="dated"'
assert "Expiration" not in s3.head_object(Bucket=bucket, Key="kept")

old = {"ID": "old versions", "Status": "Disabled", "Filter": {"Prefix": "raw/"}, "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={"Rules": [old]})
