# Tenants

**Problem.** With two tokens, one team deleted another's object and got its ID for the same idempotency key. Privacy was a setting of the gateway, a revocation meant
editing a file on every node, and nothing said who stored what. No table may have a row for each object.

## Where the tenant is

The manual promises IDs of at most 64 characters, and an expiring ID has 64.

| option | outcome |
|---|---|
| 32-bit hash of the name | needs no allocation, but 70 characters |
| 16 bits, with a MAC of 72 | weakens every such ID |
| **12 bits, from the sequence number's unused byte and the version's upper half** | chosen: same lengths, 4,095 tenants, and ID versions 3 to 7 stay free |
| a needle attribute | a second seek for each listed needle, and a listing would sign an ID of `default` for a private object whose attributes are corrupt. The header had 12 unused bits too. |
| volumes of one tenant | multiplies the open volumes, and an ID alone would not tell its owner |

A 404 for another tenant's object would be a false "deleted". So the refusal is 403, and depends only on the ID's tenant bits, not on its MAC or a tombstone.
Each tenant has its own URL secret, because the backends of `default` know `url_secret_file`. `default` cannot be private, since a new gateway serves it before it has any record.

## Keys

Rows of the name table need both sites for a write, and the route feed has no lease. Keys are therefore sync records, which a gateway polls under a lease.
A prefix marks them, so an unknown token of a file still gets 401 without a directory. A restore would have revived the keys revoked since its backup.
Since the records merge in any order, gateways simply send back what a directory lacks, which also covers rollbacks and needed no step in the restore.

## Usage

| option | outcome |
|---|---|
| gateways report uploads and deletes | a repeated delete counts twice, and nothing ever corrects it |
| read every new header | a seek for each upload |
| a bitmap for each tenant in every index | exact, but changes the engine, compaction and stripes |
| **sums in the outcome reports, deletes checked against tombstones, and a recount when in doubt** | chosen: no new call or disk read for an upload |

A wrong guess: that reading a volume's tombstones costs 30 µs. It costs 60 to 180 µs, and the first version read up to 32 volumes for each command.
Under cluster version 4 the reads are limited to 256 a second, about 4% of a core, which [miscounts repeats](../../bugs/access/repeated-deletes-lower-usage.md). `BenchmarkDeleteHistory`, in µs for each command at 200 commands a second:

| deletes in a command | before | 32 volumes a command | 256 volumes a second (busy machine) |
|---|---|---|---|
| 5 | 90 to 119 | 889 to 1,034 | 301 and 413 |
| 250 | 1,235 to 1,595 | 3,106 to 3,785 | 1,735, one run |

The first recount stopped at each volume's settled count, and left the rest to the writer's reports. After a restore that count is the backup's, and a running writer
does not repeat what the lost directory had confirmed. A recount now reads the sealed volumes of earlier incarnations whole.

## Cost for the main job

`haystore bench --rate 2000 --duration 30s` on 2 x 4 nodes, 006f5837 against dd65a5d8, which still had the 32 reads. The former already decodes the tenant's bits.
Four alternating runs on 32 cores, each with four clusters side by side. The figures are the servers' CPU for each request in µs, as the mean of a run's clusters.

| | run 1 | run 2 | run 3 | run 4 |
|---|---|---|---|---|
| before | 2,130 (the host was contended) | 1,043 | 941 | 1,005 |
| after, `default` | 1,031 | 989 | 984 | 1,024 |
| after, a public tenant with a key and a quota | 1,005 | 988 | 965 | 1,033 |

Without the contended run, the means are 996, 1,007 (+1.1%) and 998 (+0.1%). The runs differ by 5%, so this shows no cost but cannot prove one below 2%. Private reads were not measured.
