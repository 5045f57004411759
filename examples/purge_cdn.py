#!/usr/bin/env python3
"""Purges deleted objects from a CDN, by following the feed of deletes.

    HAYSTORE_URL=https://gateway HAYSTORE_TOKEN=... purge_cdn.py http://127.0.0.1:8081 /var/lib/purge-cdn/cursor

It exits with status 1 if the feed has a gap. Then empty the cache, and do so again after a minute.
"""
import argparse
import collections
import http.client
import json
import os
import pathlib
import sys
import time
import urllib.error
import urllib.request


def send_request(url, headers):
    """Returns the status and the body of the first response that is not retryable."""
    while True:
        try:
            with urllib.request.urlopen(urllib.request.Request(url, headers=headers), timeout=30) as response:
                return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            if isinstance(error, urllib.error.HTTPError) and error.code < 500 and error.code != 429:
                return error.code, error.read()
            print(f"retrying after: {error}", file=sys.stderr)
        time.sleep(1)


def fetch_page(cursor):
    """Returns the deletes after cursor, or None if some may be missing."""
    gateway_url = os.environ["HAYSTORE_URL"].split(",")[0]
    status, body = send_request(f"{gateway_url}/v1/deletes?cursor={cursor}", {"Authorization": "Bearer " + os.environ["HAYSTORE_TOKEN"]})
    if status not in (200, 410):
        sys.exit(f"the feed answered {status}: {body.decode()}")
    return json.loads(body) if status == 200 else None


def purge_objects(purge_url, page):
    """Calls the purge port of deploy/cdn-nginx.conf. Replace this for another CDN."""
    for delete in page["deletes"]:
        status, _ = send_request(f"{purge_url}/v1/objects/{delete['id']}", {})
        if status != 404:
            sys.exit(f"the purge answered {status}, expected 404")


def save_cursor(path, cursor):
    temporary_path = path.with_name(path.name + ".new")
    with open(temporary_path, "w") as file:
        file.write(cursor)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("purge_url")
    parser.add_argument("cursor_path", type=pathlib.Path)
    parser.add_argument("--repeat-delay", type=float, default=60, help="seconds for which a gateway may still refill the cache after a delete")
    arguments = parser.parse_args()

    cursor = arguments.cursor_path.read_text() if arguments.cursor_path.exists() else ""
    pending_pages = collections.deque()
    while (page := fetch_page(cursor)) is not None:
        purge_objects(arguments.purge_url, page)
        cursor = page["cursor"]
        pending_pages.append((time.monotonic() + arguments.repeat_delay, page))
        # The cursor is saved only after the second purge, so that a restart omits neither.
        while pending_pages and pending_pages[0][0] <= time.monotonic():
            _, due_page = pending_pages.popleft()
            purge_objects(arguments.purge_url, due_page)
            save_cursor(arguments.cursor_path, due_page["cursor"])
        if not page["has_more"]:
            time.sleep(1)
    sys.exit(f"the feed has a gap: remove {arguments.cursor_path}, start again, and empty the cache")


if __name__ == "__main__":
    main()
