# A second API on the gateway

No existing tool could use the store, because it chose the IDs. The name table supplies names; this entry is about the protocol above it.
Its labels are model-labelled.

## Where the rules live

The native API's package also assembled the gateway, and held admission, the link check and the verification of IDs. A second API would have copied or bypassed them.
Package `gateway` now has those, `api/frontend` the HTTP cycle, and `gateway/named` the rules that join a row to its bytes.

A native request pays one prefix comparison, and a second search for its endpoint: 112, 138 and 156 ns on two busy cores. A direct read still allocates nothing.
The throughput before and after the move was not compared. S3 server libraries were not tried: each brings its own HTTP server, outside the admission and the 2 s refusal.

## Marking the object of a name

A clean-up that compares `admin list` with the application's IDs would delete every named object.

| option | finding |
|---|---|
| a needle attribute (the plan) | Listings read only headers, and deletes read no needle. Both would need another disk read. |
| volumes for named objects | Doubles each gateway's open volumes. |
| **a reserved media-type code** | It is in the header and under the ID's MAC, so both checks are free. The row has the real type anyway. |

## Credentials

A key file, or a new attribute of a token line, would stop the previous release from starting after a rollback, and existing clusters would need a provisioning step.
Instead a token is a secret key, and the start of its SHA-256 is the access key. Reloading, scopes, rates and priorities need no new code.
An overwrite deletes an object, so a token without the scope `delete` writes with an implicit `If-None-Match: *`.

## Smaller decisions

- **Unknown `x-amz-*` headers are refused,** by a list for each operation. A list of forbidden headers would ignore the next protective header that AWS adds.
  The price showed at once: AWS CLI 2.36 sends `x-amz-object-annotation-directive` with a copy, so `aws s3 mv` failed, while version 1.45 passed. New clients can need a new entry.
- **Signature Version 2 in URLs** was not planned. boto3 presigns with it by default.
- **The raw header and target are parsed again.** fasthttp merges `a//c` with `a/c`, and the server adds and removes `Expect`.
- **An unsigned request for no bucket** keeps the released answer, `unknown_path`, which protects native clients with a wrong base URL.
- **A repeated CompleteMultipartUpload** could be answered from a local read, and so acknowledge a row that only one site has. It first sends a write, which waits for both.
- **A copy to itself** (rclone sets times that way) is conditional on the source's ETag. Otherwise it could undo a delete that was acknowledged during the copy.
- **A default `Cache-Control`** is sent, unlike in S3. Caches would otherwise derive a lifetime from `Last-Modified`, beyond the 60 s of a delete.
- nginx drops header names with underscores by default, which breaks the signature of such metadata. The shipped configuration keeps them.

## ceph/s3-tests

Commit `5b39871`, `test_s3.py`, against `haystore dev` with three nodes per site, one key for all of the suite's users, and `BOTO_DISABLE_CRT=true`.
Of its 838 tests, 560 were deselected by marker and name: `fails_on_aws`, versioning, lifecycle, logging, encryption, tags, object lock, form uploads, grants, ownership,
public access blocks, tenants, appends, storage classes, torrents and GetObjectAttributes. `test_headers.py` was not run.

The first run passed 207 of the other 278, and found two faults: an anonymous upload got `100 Continue` before its 403, and CORS ignored `Access-Control-Request-Method` outside preflights.
The second passed 211. Four more then passed alone: three after a change of the status for an invalid `X-Amz-Expires`, and one that needs a cluster without other buckets.
That gives **215 passed, 3 skipped and 60 failed.** Statements about AWS below are recalled, not tested.

| failed | reason |
|---|---|
| 38 | They get `NotImplemented` in some step: other ACLs (22), versioning (6), GetObjectAttributes (5, after their multipart checksums have passed), other policies (4), a public access block (1). |
| 4 | They need a second tenant. |
| 3 | Policies with `NotPrincipal`, or with a resource beyond the bucket, get another error. |
| 3 | A `partNumber` beyond the last gets 416, as from AWS. The suite expects 400. |
| 2 | `If-None-Match` with an ETag on a write gets 501, as from AWS. |
| 2 | Signature Version 2 in the header. |
| 2 | An unsigned request for no bucket gets `unknown_path`. |
| 2 | Creating one's own bucket with another ACL gets `BucketAlreadyOwnedByYou`, and not `BucketAlreadyExists`. |
| 1 | A completion that lists a part twice gets `InvalidPartOrder`. |
| 1 | ListObjects encodes `Prefix` under `encoding-type=url`, and boto3 does not decode it. |
| 1 | Metadata returns as the UTF-8 that was sent, which the client decodes as Latin-1. |
| 1 | A key with the control character U+008A is valid, so it gets 404 and not 400. |

## Cost beside the native API

`BenchmarkS3AgainstNative`, scaled down to 40 uploads/s and 300 reads/s of 150 KB, with a 20 ms link. The client and the whole cluster shared **two cores of a busy machine,**
and CPU includes the cluster's idle work. Three runs:

| request | native p50, ms | S3 p50, ms | native CPU, ms | S3 CPU, ms |
|---|---|---|---|---|
| read | 2.3, 3.0, 2.8 | 9.8, 14.7, 14.7 | 1.9, 2.4, 2.4 | 4.8, 4.9, 4.7 |
| upload | 31, 28, 32 | 146, 166, 168 | 19, 17, 21 | 36, 37, 38 |

This misses the goals of 2 ms and 150 µs more for a read, and of two more round trips for an upload. Nothing was profiled. One guess is that at these rates
few lookups or commits share a Raft round. A quiet machine has not been measured.
