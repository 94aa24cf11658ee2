"""Moves a bucket while writers change both sides and the import is stopped again and again. Then it checks what exit 0 promises.

    boto3_move.py SOURCE_URL ARCHIVE_URL KEYS COMMAND...

The command imports the bucket old into new, and prints JSON. Both servers take the same key.
"""
import datetime
import json
import random
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import boto3
from botocore.config import Config
from botocore.exceptions import ClientError

source = boto3.client("s3", endpoint_url=sys.argv[1], config=Config(retries={"total_max_attempts": 10}))  # which is not under test
archive = boto3.client("s3", endpoint_url=sys.argv[2])
keys = [f"{['a', 'a.b', 'a/b', 'a b+%5F', 'ü/c'][i % 5]}/{i}" for i in range(int(sys.argv[3]))]
command = sys.argv[4:]
theirs = keys[::4]  # which clients of the archive change
touched: set[str] = set()
erased: set[tuple[str, str]] = set()
stop = threading.Event()


def change_source(draw: random.Random, key: str, kinds: str) -> None:
    name = {"Bucket": "old", "Key": key}
    match draw.choice(kinds.split()):
        case "put":
            source.put_object(**name, Body=draw.randbytes(draw.randrange(1, 3000)), Tagging=f"n={draw.random()}")
        case "parts":
            name["UploadId"] = source.create_multipart_upload(**name)["UploadId"]
            part = source.upload_part(**name, PartNumber=1, Body=draw.randbytes(100))
            source.complete_multipart_upload(**name, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": part["ETag"]}]})
        case "delete":
            source.delete_object(**name)
        case kind:
            name["VersionId"] = draw.choice([v for v in source.list_object_versions(Bucket="old", Prefix=key)["Versions"] if v["Key"] == key])["VersionId"]
            if kind == "tag":
                source.put_object_tagging(**name, Tagging={"TagSet": [{"Key": "n", "Value": str(draw.random())}]})
            elif kind == "hold":
                source.put_object_legal_hold(**name, LegalHold={"Status": "ON"})
            else:
                until = datetime.datetime.fromtimestamp(int(time.time()) + 86400, datetime.timezone.utc)
                source.put_object_retention(**name, Retention={"Mode": "GOVERNANCE", "RetainUntilDate": until})


def write_source() -> None:
    draw = random.Random(1)
    while not stop.wait(0.02):
        change_source(draw, draw.choice(keys), "put parts delete tag hold retain")


def write_archive() -> None:
    draw = random.Random(2)
    while not stop.wait(0.2):
        key = draw.choice(theirs)
        try:
            versions = [v for v in archive.list_object_versions(Bucket="new", Prefix=key).get("Versions", []) if v["Key"] == key]
            if versions and draw.random() < 0.7:
                archive.delete_object(Bucket="new", Key=key, VersionId=versions[0]["VersionId"], BypassGovernanceRetention=True)
                erased.add((key, versions[0]["ETag"]))
            else:
                archive.put_object(Bucket="new", Key=key, Body=draw.randbytes(50))
            touched.add(key)
        except ClientError as e:
            assert e.response["Error"]["Code"] in ("NoSuchBucket", "AccessDenied"), e  # not made yet, or under a hold


def history(s3: Any, bucket: str, key: str) -> list[Any]:
    def lock(ask: Any, **name: str) -> dict[str, Any]:
        try:
            answer = ask(**name)
            return answer.get("Retention") or answer.get("LegalHold") or {}
        except ClientError as e:
            assert e.response["Error"]["Code"] in ("NoSuchObjectLockConfiguration", "ObjectLockConfigurationNotFoundError", "NoSuchObjectLegalHold"), e
            return {}

    pages = list(s3.get_paginator("list_object_versions").paginate(Bucket=bucket, Prefix=key))
    found = []
    for v in (v for kind in ("Versions", "DeleteMarkers") for page in pages for v in page.get(kind, []) if v["Key"] == key):
        seen = {"date": v["LastModified"].replace(microsecond=0), "latest": v["IsLatest"], "etag": v.get("ETag")}
        if seen["etag"]:
            name = {"Bucket": bucket, "Key": key, "VersionId": v["VersionId"]}
            seen |= {"bytes": hash(s3.get_object(**name)["Body"].read()), "tags": s3.get_object_tagging(**name)["TagSet"],
                     "retention": lock(s3.get_object_retention, **name), "held": lock(s3.get_object_legal_hold, **name).get("Status") == "ON"}
        found.append(seen)
    return found


source.create_bucket(Bucket="old", ObjectLockEnabledForBucket=True)
with ThreadPoolExecutor(8) as pool:
    list(pool.map(lambda key: [change_source(random.Random(key + kinds), key, kinds) for kinds in ("put", "put parts delete", "put tag")], keys))
    writers = [pool.submit(write_source), pool.submit(write_archive)]
    try:
        for n, seconds in enumerate([0.3, 0.5, 0.7, 1, 1.4, 2, 600]):
            run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            try:
                run.wait(seconds)
            except subprocess.TimeoutExpired:
                run.send_signal([signal.SIGINT, signal.SIGKILL][n % 2])
                run.wait()
    finally:
        stop.set()
    for writer in writers:
        writer.result()

    last = subprocess.run(command, capture_output=True, text=True)
    report = json.loads(last.stdout or sys.exit(last.stderr))
    named = {*report["newer_here_keys"], *(failure["key"] for failure in report["failures"])}
    assert (last.returncode == 0) == (not report["failures"]), last.stderr
    assert named <= touched and not report["gone_from_source"], (named - touched, report)

    def check(key: str) -> None:
        there, here = history(source, "old", key), history(archive, "new", key)
        assert not [v for v in here if (key, v["etag"]) in erased], f"a delete of {key} was undone"
        if key in report["redated_keys"]:  # an upload is dated by its start, and SeaweedFS dates a version anew when it is locked
            there, here = ([v | {"date": None} for v in side] for side in (there, here))
        assert there == here or key in named, f"{key}\n{there}\n{here}"

    list(pool.map(check, keys))
print({name: value for name, value in report.items() if isinstance(value, int)}, len(touched), "touched,", len(erased), "erased")
