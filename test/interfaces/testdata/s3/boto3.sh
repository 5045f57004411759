# Uses boto3 with its defaults, which presign with Signature Version 2.
python3 - <<'PYTHON'
import filecmp, os, urllib.error, urllib.request
import boto3

site_a, site_b = (boto3.client("s3", endpoint_url=os.environ[name]) for name in ("URL_A", "URL_B"))
site_a.create_bucket(Bucket="boto")
site_a.upload_file("source/large.bin", "boto", "large", ExtraArgs={"Metadata": {"camera": "x 1"}})
site_b.download_file("boto", "large", "restored.bin")
assert filecmp.cmp("source/large.bin", "restored.bin", shallow=False)
assert site_b.head_object(Bucket="boto", Key="large")["Metadata"] == {"camera": "x 1"}

name = {"Bucket": "boto", "Key": "a b+c/\u00e9~"}
put_url = site_a.generate_presigned_url("put_object", {**name, "ContentType": "text/plain", "Metadata": {"owner": "7"}})
urllib.request.urlopen(urllib.request.Request(put_url, b"text", {"Content-Type": "text/plain"}, method="PUT"))
get_url = site_b.generate_presigned_url("get_object", {**name, "ResponseContentDisposition": "attachment; filename=a.txt"})
response = urllib.request.urlopen(get_url)
assert (response.read(), response.headers["Content-Disposition"], response.headers["x-amz-meta-owner"]) == (b"text", "attachment; filename=a.txt", "7")
for refused in (
    urllib.request.Request(put_url, b"other", {"Content-Type": "text/html"}, method="PUT"),
    get_url + "&response-content-type=text/html",
    site_b.generate_presigned_url("get_object", name, ExpiresIn=-600),
):
    try:
        urllib.request.urlopen(refused)
        raise AssertionError(f"{refused} succeeded, expected 403")
    except urllib.error.HTTPError as error:
        assert error.code == 403, error
PYTHON
