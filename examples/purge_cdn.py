#!/usr/bin/env python3
"""Purges deleted objects and changed S3 keys from a CDN, by following the feed of deletes.

    HAYSTORE_URL=https://gateway-1,https://gateway-2 HAYSTORE_TOKEN=... purge_cdn.py http://127.0.0.1:8081 /var/lib/purge-cdn/cursor

It exits with status 1 if a purge is late or the feed has a gap, since the cache may then serve deleted objects.
A restart continues at the saved cursor. To skip a backlog or a gap, write "now" into the cursor file, start the
script, and empty the cache. Empty it again after a minute.
"""
import argparse
import collections
import dataclasses
import functools
import http.client
import itertools
import json
import multiprocessing
import multiprocessing.pool
import os
import pathlib
import queue
import re
import sys
import threading
import time
import urllib.error
import urllib.parse
import urllib.request

CONNECTION_COUNT = 8
# After a failure this many gateways are asked at once, since each one of a dark site takes REQUEST_TIMEOUT_SECONDS.
MAX_FAILOVER_REQUESTS = 32
MAX_QUEUED_PAGES = 1000
REQUEST_TIMEOUT_SECONDS = 5
RETRY_DELAY_SECONDS = 0.5
# A gateway that is cut off can refill the cache for this long after a delete.
REFILL_SECONDS = 45
# nginx caches no key with an empty segment, a dot segment or a control character, and cannot purge one.
UNCACHED_NAME = re.compile(r"/\.{0,2}/|/\.{1,2}\Z|[\x00-\x1f]")

thread_state = threading.local()


class PurgeError(Exception):
    """A failure that no retry fixes."""


@dataclasses.dataclass
class Page:
    # These are paths of the purge port.
    id_paths: list[str]
    name_paths: list[str]
    cursor: str
    has_more: bool
    # Both times are of time.monotonic().
    request_time: float
    response_time: float


def is_retryable(status: int) -> bool:
    return status >= 500 or status in (408, 429)


def fetch_page(gateway_url: str, cursor: str) -> Page:
    """Returns the deletes after cursor. Raises OSError or HTTPException if another attempt may succeed."""
    request_time = time.monotonic()
    request = urllib.request.Request(f"{gateway_url}/v1/deletes?cursor={cursor}", headers={"Authorization": "Bearer " + os.environ["HAYSTORE_TOKEN"]})
    try:
        with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
            body = json.load(response)
    except urllib.error.HTTPError as error:
        if is_retryable(error.code):
            raise
        raise PurgeError("the feed has a gap" if error.code == 410 else f"the feed answered {error.code}: {error.read().decode()}") from error
    names = {(entry.get("name") or entry["prefix"]).removeprefix("s3:/") for entry in body.get("names", [])}
    name_paths = ["/names" + urllib.parse.quote(name) for name in names if not UNCACHED_NAME.search(name)]
    return Page(["/v1/objects/" + delete["id"] for delete in body["deletes"]], name_paths, body["cursor"], body["has_more"], request_time, time.monotonic())


def try_fetch_page(gateway_url: str, cursor: str) -> tuple[str, Page] | None:
    try:
        return gateway_url, fetch_page(gateway_url.rstrip("/"), cursor)
    except (OSError, http.client.HTTPException) as error:
        print(f"reading the feed at {gateway_url} failed: {error}", file=sys.stderr)
        return None


def read_feed(cursor: str, pages: queue.Queue[Page | Exception]) -> None:
    """Queues each page, and the exception that ends the feed. A cursor is valid at every gateway."""
    try:
        gateway_urls = os.environ["HAYSTORE_URL"].replace(",", " ").split()
        if not gateway_urls:
            raise PurgeError("HAYSTORE_URL is empty")
        rotation, failover_count = itertools.cycle(gateway_urls), min(len(gateway_urls), MAX_FAILOVER_REQUESTS)
        pool, candidate_urls = multiprocessing.pool.ThreadPool(failover_count), [next(rotation)]
        while True:
            if first_result := next(filter(None, pool.imap_unordered(functools.partial(try_fetch_page, cursor=cursor), candidate_urls)), None):
                gateway_url, page = first_result
                pages.put(page)
                cursor, candidate_urls = page.cursor, [gateway_url]
                time.sleep(0 if page.has_more else 1)
            else:
                candidate_urls = list(itertools.islice(rotation, failover_count))
                time.sleep(RETRY_DELAY_SECONDS)
    except Exception as error:
        pages.put(error)


def purge_object(purge_url: urllib.parse.SplitResult, path: str) -> None:
    """Calls the purge port of deploy/cdn-nginx.conf, which also keeps an ID out of the cache from then on.

    Replace this for another CDN. Unless that blocks the ID too, run the script with --repeat-delay 45.
    """
    if not hasattr(thread_state, "connection"):
        connection_class = http.client.HTTPSConnection if purge_url.scheme == "https" else http.client.HTTPConnection
        thread_state.connection = connection_class(purge_url.netloc, timeout=REQUEST_TIMEOUT_SECONDS)
    for attempt in itertools.count():
        try:
            thread_state.connection.request("GET", purge_url.path + path)
            response = thread_state.connection.getresponse()
            response.read()
            if response.status == 404:
                return
            failure = f"the purge answered {response.status}, expected 404"
            if not is_retryable(response.status):
                raise PurgeError(failure)
        except (OSError, http.client.HTTPException) as error:
            thread_state.connection.close()
            failure = f"the purge failed: {error}"
        if attempt > 0:  # the first failure may only mean that the CDN has closed an idle connection
            print(failure, file=sys.stderr)
            time.sleep(RETRY_DELAY_SECONDS)


def save_cursor(path: pathlib.Path, cursor: str) -> None:
    temporary_path = path.with_name(path.name + ".new")
    with open(temporary_path, "w") as file:
        file.write(cursor)
        file.flush()
        os.fsync(file.fileno())
    temporary_path.replace(path)


def follow_feed(purge_url: urllib.parse.SplitResult, cursor_path: pathlib.Path, repeat_delay: float, max_lag: float) -> None:
    pages: queue.Queue[Page | Exception] = queue.Queue(MAX_QUEUED_PAGES)
    cursor = cursor_path.read_text().strip() if cursor_path.exists() else ""
    threading.Thread(target=read_feed, args=(cursor, pages), daemon=True).start()
    pool = multiprocessing.pool.ThreadPool(CONNECTION_COUNT)  # its threads are daemons, so no retry delays the exit

    def purge_paths(paths: list[str], deadline: float) -> None:
        try:
            pool.starmap_async(purge_object, [(purge_url, path) for path in paths]).get(deadline - time.monotonic())
        except multiprocessing.TimeoutError:
            raise PurgeError(f"purges lag over {max_lag:g} s behind the deletes") from None

    def get_repeat_delay(page: Page) -> float:
        """A name cannot be blocked, so it is always purged twice."""
        return max(repeat_delay, REFILL_SECONDS) if page.name_paths else repeat_delay

    # Each unread delete was acknowledged after the last request that reached the feed's end, so no wall clock is needed.
    deadline = time.monotonic() + max_lag
    repeats: collections.deque[tuple[Page, float]] = collections.deque()
    while time.monotonic() < deadline:
        # The cursor is saved only after the last purge of a page, so that a restart omits none.
        if repeats and repeats[0][0].response_time + get_repeat_delay(repeats[0][0]) <= time.monotonic():
            due_page, repeat_deadline = repeats.popleft()
            if paths := due_page.name_paths + (due_page.id_paths if repeat_delay > 0 else []):
                purge_paths(paths, min(repeat_deadline, deadline))
            save_cursor(cursor_path, due_page.cursor)
            continue
        try:
            page = pages.get(timeout=0.1)
        except queue.Empty:
            continue
        if isinstance(page, Exception):
            raise page
        purge_paths(page.id_paths + page.name_paths, deadline)
        repeats.append((page, deadline + max(0, get_repeat_delay(page) - REFILL_SECONDS)))
        if not page.has_more:
            deadline = page.request_time + max_lag
    raise PurgeError(f"the end of the feed was not reached for {max_lag:g} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("purge_url", type=lambda url: urllib.parse.urlsplit(url.rstrip("/")))
    parser.add_argument("cursor_path", type=pathlib.Path)
    parser.add_argument("--repeat-delay", type=float, default=0, help=f"seconds until a second purge of an ID: {REFILL_SECONDS} unless a purge blocks the ID (default: none)")
    parser.add_argument("--max-lag", type=float, default=60, help="seconds from a delete to its last purge, beyond which the script exits (default: 60)")
    arguments = parser.parse_args()
    if arguments.purge_url.scheme not in ("http", "https"):
        parser.error("purge_url must start with http:// or https://")
    try:
        follow_feed(arguments.purge_url, arguments.cursor_path, arguments.repeat_delay, arguments.max_lag)
    except PurgeError as error:
        sys.exit(f"{error}. The cache may serve deleted objects; see --help.")


if __name__ == "__main__":
    main()
