# Why did a new access key cost as much as all keys?

## Problem

A new key took 9 ms of the cluster's CPU time beside 400 keys, and 50 ms beside 4,000. The limit is 50,000. Five steps handled all keys for each change.

## Decision

| step | now |
|---|---|
| a member decoded all records | It merges those of each applied command. A gap in the versions, or a snapshot, still reloads all. |
| a merge cloned the set | The keys are in a copy-on-write B-tree. The tenants, at most 4,096, are copied only when one changes. |
| a sync sent a 32nd of the keys | Each bucket remembers its last 128 digests, and sends what has changed since the caller's. The protocol is the same. |
| a gateway hashed every secret again | It changes one entry. |
| it rewrote its file | It appends to a log, and rewrites the file once the log is as large. |

Together: 3.9 ms beside 400 keys and 4.4 ms beside 4,000 (one run, on three busy cores). The steps were not measured apart.
A cursor in place of the digests was not built: a gateway merges from both sites and returns lost records, which needs no common order.
