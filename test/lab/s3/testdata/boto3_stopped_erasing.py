"""Runs the manual's script for erasing old versions, and stops it after each delete: URL BUCKET SCRIPT."""
import sys

import boto3

url, bucket, script = sys.argv[1:]
s3 = boto3.client("s3", endpoint_url=url)
s3.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
for key, history in {"2027/deleted": "ab-", "2027/again": "a-b--", "2027/kept": "a-bc"}.items():
    for step in history:
        s3.delete_object(Bucket=bucket, Key=key) if step == "-" else s3.put_object(Bucket=bucket, Key=key, Body=step.encode())


def interrupt(**_):
    raise KeyboardInterrupt


boto3.DEFAULT_SESSION.events.register("after-call.s3.DeleteObject", interrupt)
stops, done = 0, False
while not done:
    try:
        exec(script.replace('"imagery"', repr(bucket)), {"URL": url})
        done = True
    except KeyboardInterrupt:
        stops += 1
    assert [o["Key"] for o in s3.list_objects_v2(Bucket=bucket, Prefix="2027/")["Contents"]] == ["2027/kept"], stops
    assert s3.get_object(Bucket=bucket, Key="2027/kept")["Body"].read() == b"c"
left = s3.list_object_versions(Bucket=bucket, Prefix="2027/")
assert stops == 11 and len(left["Versions"]) == 1 and "DeleteMarkers" not in left, (stops, left)
