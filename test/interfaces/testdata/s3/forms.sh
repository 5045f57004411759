# Posts boto3's forms with curl, in both signature versions, and to a virtual host. The gateway is its own HTTP proxy, so no name is resolved.
python3 - <<'PYTHON'
import os, subprocess
import boto3
from botocore.config import Config

site_b = boto3.client("s3", endpoint_url=os.environ["URL_B"])
site_b.create_bucket(Bucket="boto-forms")
for version, style, path in (("s3", "path", "source/empty"), ("s3v4", "virtual", "source/large.bin"), ("s3", "virtual", "source/album 1/caf\u00e9 +%&=.jpg")):
    config = Config(signature_version=version, s3={"addressing_style": style}, proxies={"http": os.environ["URL_A"]})
    client = boto3.client("s3", endpoint_url="http://s3.test", config=config)
    form = client.generate_presigned_post("boto-forms", "in/${filename}", {"acl": "public-read"}, [{"acl": "public-read"}, ["content-length-range", 0, 20 << 20]])
    fields = [argument for name, value in form["fields"].items() for argument in ("--form-string", f"{name}={value}")]
    curl = ["curl", "-fsS", "--retry", "9", "--proxy", os.environ["URL_A"]]
    subprocess.run([*curl, *fields, "--form", f"file=@{path}", form["url"]], check=True)
    name, content = {"Bucket": "boto-forms", "Key": "in/" + os.path.basename(path)}, open(path, "rb").read()
    assert site_b.get_object(**name)["Body"].read() == content
    presigned_url = client.generate_presigned_url("get_object", name)
    assert presigned_url.startswith("http://boto-forms.s3.test/in/") == (style == "virtual"), presigned_url
    for url in (presigned_url, presigned_url.split("?")[0]):
        assert subprocess.check_output([*curl, url]) == content
PYTHON
