"""Upload a file, read it back and delete it, with the standard library only.

HAYSTORE_URL=http://127.0.0.1:9000 HAYSTORE_TOKEN=... python3 examples/example.py cat.jpg
"""

import base64
import hashlib
import json
import mimetypes
import os
import pathlib
import sys
import time
import urllib.error
import urllib.request
import uuid

OBJECTS_URL = os.environ["HAYSTORE_URL"] + "/v1/objects"
AUTHORIZATION = {"Authorization": "Bearer " + os.environ["HAYSTORE_TOKEN"]}
MAX_ATTEMPTS = 5


def send_request(method, url, headers=None, body=None):
    """Return the response body. Retry 429 and 503 after their Retry-After, and failed connections after 1 s."""
    request = urllib.request.Request(url, body, headers or {}, method=method)
    for attempt in range(1, MAX_ATTEMPTS + 1):
        try:
            with urllib.request.urlopen(request, timeout=30) as response:
                return response.read()
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503) or attempt == MAX_ATTEMPTS:
                raise
            time.sleep(int(error.headers.get("Retry-After", 1)))
        except OSError:  # a load balancer that refuses an upload may reset its connection
            if attempt == MAX_ATTEMPTS:
                raise
            time.sleep(1)


path = pathlib.Path(sys.argv[1])
content = path.read_bytes()
digest = base64.b64encode(hashlib.sha256(content).digest()).decode()
upload_headers = AUTHORIZATION | {
    "Content-Type": mimetypes.guess_type(path)[0] or "application/octet-stream",
    "Content-Digest": f"sha-256=:{digest}:",  # optional; verified before the acknowledgement
    "Idempotency-Key": str(uuid.uuid4()),  # a retry stores no second object
}
object_id = json.loads(send_request("POST", OBJECTS_URL, upload_headers, content))["id"]
print("uploaded", object_id)

downloaded = send_request("GET", f"{OBJECTS_URL}/{object_id}", AUTHORIZATION)  # for a public tenant, the ID alone suffices
assert downloaded == content
print("read", len(downloaded), "bytes")

send_request("DELETE", f"{OBJECTS_URL}/{object_id}", AUTHORIZATION)
print("deleted")
