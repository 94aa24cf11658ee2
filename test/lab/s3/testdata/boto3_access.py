"""Gives others access through boto3: URL BUCKET. It prints a form for a browser, as JSON."""
import json
import os
import sys
import urllib.error
import urllib.request
from typing import Any, Callable

import boto3
from botocore import UNSIGNED
from botocore.config import Config
from botocore.exceptions import ClientError

url, bucket = sys.argv[1:]
s3, arn = boto3.client("s3", endpoint_url=url), f"arn:aws:s3:::{bucket}"


def fetch(link: str, method: str = "GET", data: bytes | None = None, headers: dict[str, str] | None = None) -> tuple[int, bytes]:
    try:
        with urllib.request.urlopen(urllib.request.Request(link, data, headers or {}, method=method)) as answer:
            return answer.status, answer.read()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read()


def refused(call: Callable[..., Any], **arguments: Any) -> bool:
    try:
        call(Bucket=bucket, **arguments)
    except ClientError as refusal:
        assert refusal.response["Error"]["Code"] == "AccessDenied", refusal
        return True
    return False


def policy(*statements: dict[str, Any]) -> str:
    return json.dumps({"Version": "2012-10-17", "Statement": [{"Effect": "Allow", **s} for s in statements]})


def use_links(client: Any, key: str) -> None:
    name, data = {"Bucket": bucket, "Key": key}, os.urandom(1000)
    put = client.generate_presigned_url("put_object", {**name, "ContentType": "image/png", "Metadata": {"by": "ana b"}})
    assert "AWSAccessKeyId=" in put, put
    assert fetch(put, "PUT", data, {"Content-Type": "image/png"})[0] == 200
    get = client.generate_presigned_url("get_object", {**name, "ResponseContentDisposition": 'attachment; filename="a&b ü.png"'})
    assert fetch(get) == (200, data), fetch(get)
    assert fetch(get, "DELETE")[0] == 403
    upload = {**name, "UploadId": client.create_multipart_upload(**name)["UploadId"]}
    assert fetch(client.generate_presigned_url("upload_part", {**upload, "PartNumber": 1}), "PUT", data)[0] == 200
    assert fetch(client.generate_presigned_url("abort_multipart_upload", upload), "DELETE")[0] == 204


use_links(s3, "open/50% ü+&=~(1).png")

given = boto3.client("sts", endpoint_url=url).assume_role(RoleArn="arn:aws:iam::0:role/any", RoleSessionName="ana", Policy=policy(
    {"Action": ["s3:GetObject", "s3:PutObject", "s3:AbortMultipartUpload"], "Resource": f"{arn}/ana/*"}))["Credentials"]
ana = boto3.client("s3", endpoint_url=url, aws_access_key_id=given["AccessKeyId"], aws_secret_access_key=given["SecretAccessKey"],
                   aws_session_token=given["SessionToken"])
use_links(ana, "ana/k")
assert refused(ana.put_object, Key="open/k") and refused(ana.delete_object, Key="ana/k") and refused(ana.list_objects_v2)

anyone = boto3.client("s3", endpoint_url=url, config=Config(signature_version=UNSIGNED))
s3.put_bucket_policy(Bucket=bucket, Policy=policy(
    {"Principal": "*", "Action": "s3:GetObject", "Resource": f"{arn}/open/*"},
    {"Principal": "*", "Action": "s3:ListBucket", "Resource": arn, "Condition": {"StringLike": {"s3:prefix": "open/*"}}}))
[listed] = anyone.list_objects_v2(Bucket=bucket, Prefix="open/")["Contents"]
assert not refused(anyone.get_object, Key=listed["Key"]) and refused(anyone.get_object, Key="ana/k") and refused(anyone.list_objects_v2)
s3.delete_bucket_policy(Bucket=bucket)
assert refused(anyone.get_object, Key=listed["Key"])

print(json.dumps(ana.generate_presigned_post(bucket, "ana/${filename}", {"success_action_status": "201"},
                                             [{"success_action_status": "201"}, ["content-length-range", 1, 5 << 20]])))
