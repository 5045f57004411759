# Few gateways take a large site's uploads

## Problem

An active gateway keeps four volumes open, and each weekly restart of both sites ends each about three times. At 0.1 PB a day, 3,000 gateways leave 2.55 times the volumes that the uploads
would fill (eight simulated weeks). The target is 1.2.

## Options

| option | volumes, as a multiple of full ones | verdict |
|---|---|---|
| each class's primary is the other's spare | about 1.55 (estimated) | misses, and mixes clips into the volumes for flash |
| other gateways forward their appends | as below | works behind any balancer, but adds a hop to every byte, and a second process to each upload's outcome |
| 256 upload gateways in each site | 1.25 (eight weeks) | misses |
| **192** | 1.18 (four years) | built |
| packing | near 1 | below |

Each simulated year sealed 1.02 million full volumes and 0.24 million others. The run reached its timeout in the fifth year. The excess does not grow with the uploads or the site, so 0.5 PB a day
would give 1.04 (computed). The simulation assumes the subset; `TestHAProxiesOfALargeSiteUploadThroughTheSameFewGateways` and the client's test check it.

The Go client takes the URLs with the lowest hashes. HAProxy hashes one of 192 random numbers consistently, which reached about 160 of 575 mock gateways. Up to 384 gateways it keeps `leastconn`.
Those few nodes would get a multiple of their share of the write replicas, so a larger site no longer prefers the writer's or the relay's store. That costs one more transfer within the site.

## Limits

- The client and HAProxy choose different subsets. A fleet that uploads through both has twice the excess.
- nginx cannot count its servers, and 192 buckets would load a site of 100 nodes unevenly. Its operator has to shorten the list.
- At the peak, each of the gateways takes 130 uploads/s and sends 0.36 Gbit/s over the link (computed).
- Each TTL class adds volumes until they expire.
- A site with few uploads still gains small volumes with every restart.

## A design for packing

Aliases that renumber needles would touch tombstones, listings and restore. Pack files and placement instead, and keep each volume's identity:

1. A *pack* is a sealed volume whose records are those of up to 1,024 small volumes with exact lengths, byte for byte. Its index starts with a table of volume, salt, first position and length.
2. A job builds it like a compaction. One command commits its shards and turns each member's record into a summary with the pack's ID. Each site packs by itself, so nothing new crosses the link.
3. Routes map a member to the pack's disks, where the store mounts each member as a view. Tombstones, leases and links stay under the member's ID.
4. The old shards go by the usual proof, which the views give. A restore finds the members in the packs' tables.

Repair, purge and conversion would then plan on packs. That removes the files, jobs and routes, but not the summaries of about 100 bytes.
