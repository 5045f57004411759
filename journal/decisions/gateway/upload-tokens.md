# Upload tokens

**Problem.** The Go client sent a random `Idempotency-Key` with every upload, so every upload ran Paxos on three more nodes, took six more syncs and hashed its body twice. Only about one in 500 is ever retried.
A waiting third holder also set the tail on noisy machines.

**Decision.** A `201` carries a token that names the gateway process. A first attempt that returns to that process skips the register. Everything else uses the register as before, and commits a record
that sends the directories to that one process. [The design](../../../docs/design/upload-tokens.md) has the rules. A retry no longer supersedes its first attempt, as it does below: it [claims](first-attempt-claims.md) it.

## Options

The first design was a client's random token with an attempt number, a row for each retry, and a broadcast of all rows to all writers. Its model passed, but left two cases open. It was not built.

| | broadcast rows | a token that names the process (chosen) |
|---|---|---|
| finding the first attempt | every writer gets every row for 75 minutes, and each row searches the volumes of every dead writer | one call, or one process's volumes |
| two retries | their numbers order them | the register, unchanged |
| a proxy replays the first attempt | an unrecorded duplicate and a false `erased` | The replay cannot skip the register, so it leaves a record. Both objects stay, as `pending`. |
| a resumed client's orphan is deleted | the accepted object is lost | The retry is late, and supersedes nothing. |
| version 5 | a gateway would ignore the token, and store silent duplicates | It issues none, so the client sends plain keys. |
| rows | need a feed, cursors, and a watermark across both sites before they expire | are copy links, which already reach both sites, backups and the check. They end with their resolution, after about two seconds. |
| behind a balancer over several gateways | works | **gains nothing**, and costs a record at each trial of the token |
| a client's first upload to a gateway | no register | a register |

The balancer is the price of closing the replay: if any gateway may skip the register, two can, and nothing but an exchange of all keys would connect them. [An affinity](token-affinity.md) has since got the gain back.

| also rejected, by argument | why |
|---|---|
| sending every key to the leader in the outcome reports | 45 million entries for two minutes at the benchmark's 375,000 uploads/s |
| holding the settled count back for the window of retries | each restart would record minutes of acknowledged uploads as unacknowledged |
| the client confirms the ID that it has accepted | a resumed client confirms both |
| a fixed lifetime of tokens instead of their stated age | The leader would wait that long for a silent writer, and a client with many gateways would rarely have a valid token. |
| expiry of unresolved records | the model then reports a false `erased` |

## What it gains alone

`e63e9756` and `29ea4c41`, alternately, three runs each, on three cores of a busy machine, on tmpfs, with a link of 20 ms. The nodes shared one core.

| measure | before | with tokens |
|---|---|---|
| nodes' CPU time for 1,000 bytes, 64 clients (`compare breakdown --nodes-per-site 4 tiny:6000:64`), µs | 1,387; 1,164; 1,245 | 383; 377; 395 |
| the same at 400/s, with the nodes' idle work (`tiny:2000:400/s`), µs | 1,465; 1,445; 1,436 | 862; 805; 828 |
| image uploads of the Go client above 70 ms while one of a site's eight nodes is paused, of about 500 | 213; 269; 195 | 23; 6; 0 |
| their p99, ms | 455; 504; 220 | 522; 78; 35 |

The target of 500 µs is met only with that core saturated. A new client with 512 concurrent uploads gained little in its first 4 s on that one core (3.2 times the CPU time of uploads without a key, against 5.0; one run each):
it has no tokens until its first responses, and those took seconds.

The same commits on a separate 32-core machine, with four measurements side by side on 6 to 11 cores each. The host was contended in the third pair of runs.

| measure | before | with tokens | target |
|---|---|---|---|
| nodes' CPU time for 1,000 bytes, 64 clients, on three cores, µs | 1,971; 1,648; 1,878 | 876; 889; 989 | 500 |
| the same at 400/s | 3,336; 3,249; 3,691 | 1,698; 1,691; 2,300 | |
| Go client's upload p99 with one node paused, ms | 211; 198; 266 | 30; 28; 47 | 70 |
| the same with each of 2 x 12 nodes paused for 2% of the time | 103; 103; invalid | 92; 91; 107 | 70 |
| Go client, 5 to 30 KB, 512 clients: nodes' µs for each upload | 2,654; 2,571; 2,254 | 1,273; 1,362; 1,711 | |
| its calls between nodes | 7.2; 7.0; 6.8 | 0.4; 0.4; 0.6 | |
| its CPU time over that of uploads without a key | 2.4; 4.2; 3.1 | 2.1; 2.3; 2.1 | 1.5 |

So tokens halve the CPU time there, and miss both of its targets. The last ratio compares about 3,000 uploads/s with 9,000, so smaller group commits probably explain it; that was not profiled.

## The model

`token_model_test.go` searches 24 million states with `-full-token-model`, and single faults in CI. It catches 16 wrong rules. One of them was the first implementation's: it committed a record in the writer's
site only, with the outcome report, and a rollback of that directory lost it. The model omits the loss of registers, after which the first attempt stays and is `pending`, and it takes the check as atomic.

## What failed

- The first version wrote the record only 3 to 6 s after the response. `admin erase` can purge a needle sooner, so a crash could lose the record. The retry now commits it beside its proposal.
- Matching by key alone let a resumed client's second "first" attempt, with a fresh token, supersede the accepted one. The time of the first attempt is now part of the match.
- The client first sent a plain key after `overloaded`, to spare the directories. But that refusal can answer a proxy's replay of a stored attempt, which left a silent duplicate.
  So each retry in an overload now costs a register and a record, within the retry budget.
- The process test deleted every object of the winner's volume, which was then dropped. The search for winners waited for that volume's settled count for ever, as it would have for a crashed keyed upload. It now asks the delete history.
