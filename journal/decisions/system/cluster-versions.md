# Cluster versions

## Problem

Go field and type names were the schema of messages and of the Raft log. A renamed `NeedleCount` decoded as 0, and a seal at 0 removed the
volume. Members dropped fields that they did not know, so two builds diverged without a sign. A stripe with 11 bounds was cut to 5. An ID of a
newer format got 404. No test ran two builds together.

## Choices

| question | chosen | rejected |
|---|---|---|
| field names | string tags equal to the old Go names, so stored bytes stay the same | integer tags are smaller, but need a rewrite of every record and a second decoder for old logs |
| where the version lives | the existing `Format` field of the state and the first byte of each entry, which the previous release already refuses unless they are 1 | a new field, which that release would ignore |
| new fields under strict decoding | a `since` tag; the leader encodes each command at the committed version | a new kind of command for each new field |
| what runs before version 2 | routes, leases, registrations and deletes | all of the old sealing and removal code beside the new |
| agreement between the sites | each leader asks the other what it supports; a push of facts carries the sender's version, which the receiver commits first | a durable "prepared" record, which the previous release could not have replayed |
| dead nodes | ignored after a minute, while they are fewer than half | waiting for all: 3,000 machines are never all up, and uploads are paused meanwhile |
| nodes of the previous release | the leader dials silent nodes, and a TLS alert shows that one is running | heartbeats alone, which make such a node look dead |
| comparing members | a command that hashes the next 128 KiB of keys, in 0.7 ms (`BenchmarkHashRange`, in memory, on a busy machine) | one hash of a snapshot reads 20 GB at a time; a running hash of the writes misses differences that exist already |

The CBOR library has no option to refuse an array of the wrong length. Input for a type that contains arrays is therefore decoded a second time, into a derived
type with slices. Named array types with their own decoders would be faster, but each new array would be unchecked until someone remembered them.

An ID of a newer version gets 503 only if the key in its volume prefix exists. Otherwise nearly every random ID would get 503.

## What the first tests with two builds found

- No upgrade could complete: nodes did not send their build, and the command that raises the version was not registered. Package tests had passed, because
  a new cluster starts at version 2.
- A node whose registration had a new field registered again with every heartbeat, 383 times in one run, since the committed record lacked the field. The leader now
  clears newer fields from the heartbeat before it compares.

## What remains

A process that is rolled back within seconds of the last other one's upgrade can be overtaken by the commit. `directory.max_cluster_version` excludes that.
Before version 2 is committed, an upload waits 5 s for a volume before it gets 503.
