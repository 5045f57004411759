# Uses Django's storage with public objects in a private bucket.
python3 - <<'PYTHON'
import os, urllib.error, urllib.request
from django.conf import settings
from django.core.files import File

settings.configure()
from storages.backends.s3 import S3Storage

options = {"bucket_name": "django", "endpoint_url": os.environ["URL_A"], "querystring_auth": False}
public = S3Storage(**options, default_acl="public-read", object_parameters={"StorageClass": "STANDARD_IA"})
private = S3Storage(**options)
public.bucket.create()
for path in ("source/empty", "source/album 1/caf\u00e9 +%&=.jpg", "source/large.bin"):
    name = public.save(path, File(open(path, "rb")))
    assert urllib.request.urlopen(public.url(name)).read() == open(path, "rb").read()
try:
    urllib.request.urlopen(private.url(private.save("private", File(open("source/empty", "rb")))))
    raise AssertionError("an object without an ACL is public, expected 403")
except urllib.error.HTTPError as error:
    assert error.code == 403, error
PYTHON
