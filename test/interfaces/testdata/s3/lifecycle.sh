# Sets lifecycle rules with the AWS CLI and boto3, and waits for an expiry.
aws --endpoint-url "$URL_A" s3 mb s3://lifecycle
aws --endpoint-url "$URL_A" s3api put-bucket-lifecycle-configuration --bucket lifecycle --lifecycle-configuration \
  '{"Rules": [{"Status": "Enabled", "Filter": {}, "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 7}}]}'
python3 - <<'PYTHON'
import datetime, email.utils, os
import boto3, botocore.exceptions

site_a, site_b = (boto3.client("s3", endpoint_url=os.environ[name]) for name in ("URL_A", "URL_B"))
bucket = {"Bucket": "lifecycle"}


def put_rules(*rules: dict[str, object]) -> str:
    try:
        site_a.put_bucket_lifecycle_configuration(**bucket, LifecycleConfiguration={"Rules": rules})
    except botocore.exceptions.ClientError as error:
        return str(error.response["Error"]["Code"])
    return ""


def add_days(start: datetime.datetime, day_count: int) -> datetime.datetime:
    return start.astimezone(datetime.timezone.utc).replace(hour=0, minute=0, second=0, microsecond=0) + datetime.timedelta(days=day_count + 1)


upload = site_b.create_multipart_upload(**bucket, Key="video")
parts = site_a.list_parts(**bucket, Key="video", UploadId=upload["UploadId"])
assert upload["AbortDate"] == parts["AbortDate"] == add_days(site_a.list_multipart_uploads(**bucket)["Uploads"][0]["Initiated"], 7), upload

enabled = {"Status": "Enabled", "Expiration": {"Days": 30}}
tag = {"Key": "kind", "Value": "a&b"}
rules = [
    {**enabled, "ID": 'stories "1"', "Filter": {"Prefix": "stories/"}},
    {**enabled, "ID": "legacy", "Prefix": "", "Status": "Disabled"},
    {**enabled, "ID": "large", "Filter": {"ObjectSizeGreaterThan": 4}, "Expiration": {"Days": 5}},
    {
        **enabled, "ID": "past", "Filter": {"And": {"Prefix": "old/", "Tags": [tag], "ObjectSizeLessThan": 5}},
        "Expiration": {"Date": datetime.datetime(2020, 1, 1, tzinfo=datetime.timezone.utc)},
    },
]
site_a.put_object(**bucket, Key="old/tagged", Body=b"text", Tagging="kind=a%26b")
site_a.put_object(**bucket, Key="old/untagged", Body=b"text")
assert put_rules(*rules) == ""
for code, refused in (
    ("NotImplemented", {"Transitions": [{"Days": 1, "StorageClass": "GLACIER"}]}),
    ("NotImplemented", {"NoncurrentVersionExpiration": {"NoncurrentDays": 1}}),
    ("NotImplemented", {"Expiration": {"ExpiredObjectDeleteMarker": True}}),
    ("InvalidArgument", {"Expiration": {"Days": 0}}),
    ("InvalidArgument", {"Expiration": {"Days": 2**31 - 1}}),
    ("InvalidArgument", {"Expiration": {"Date": "2030-01-01T01:00:00Z"}}),
    ("InvalidArgument", {"ID": "legacy"}),
    ("InvalidArgument", {"Filter": {"And": {"ObjectSizeGreaterThan": 5, "ObjectSizeLessThan": 5}}}),
    ("InvalidRequest", {"Filter": {"Tag": tag}, "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}}),
    ("MalformedXML", {"Filter": {"Prefix": "a", "Tag": tag}}),
    ("MalformedXML", {"Prefix": "a"}),
    ("MalformedXML", {"Status": "enabled"}),
):
    assert put_rules(*rules, {**enabled, "Filter": {}, **refused}) == code, refused
assert site_b.get_bucket_lifecycle_configuration(**bucket)["Rules"] == rules

for body, day_count, rule_id in ((b"text", 30, "stories%20%221%22"), (b"longer", 5, "large")):
    written = site_b.put_object(**bucket, Key="stories/1", Body=body)
    read = site_a.head_object(**bucket, Key="stories/1")
    expiry = email.utils.format_datetime(add_days(read["LastModified"], day_count), usegmt=True)
    assert written["Expiration"] == read["Expiration"] == f'expiry-date="{expiry}", rule-id="{rule_id}"', read
assert 'rule-id="large"' in site_a.copy_object(**bucket, Key="copy", CopySource="lifecycle/stories/1")["Expiration"]
site_b.get_waiter("object_not_exists").wait(**bucket, Key="old/tagged", WaiterConfig={"Delay": 1, "MaxAttempts": 300})
assert "Expiration" not in site_b.head_object(**bucket, Key="old/untagged")
PYTHON
aws --endpoint-url "$URL_B" s3api delete-bucket-lifecycle --bucket lifecycle
(aws --endpoint-url "$URL_A" s3api get-bucket-lifecycle-configuration --bucket lifecycle 2>&1 || true) | grep NoSuchLifecycleConfiguration
