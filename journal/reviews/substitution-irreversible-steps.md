# Irreversible steps of the substitution

A model that wrote none of this code read the substitution, the reuse of disks and the feed of deletes, and staged the absence of each step's evidence.
It ran the unchanged programs as separate processes: 2 to 7 nodes per site, a standby, and a link that can be cut for each of the three.

## Finds

| trigger | result | cause | state at 6c13757d |
|---|---|---|---|
| Both of the survivor's write replicas of a volume are down during the switch. | Used keys got a second ID, and used signed paths took other content (2 of 2 runs). | The index of used registers skipped unsealed volumes. | fixed in 501343e0 |
| The survivor's rebuilt directory is imported, but its name table is not. | The switch succeeds, and fences the only site with the names. Both current sites have 0 rows, and answer 503 (3 of 3). | `checkSurvivor` does not check the table. | open |
| One directory is rolled back to before the other's substitution or rebuild. | Both sites report a loss of names although one is current (4 of 4). | The current table takes its predecessor's mark for its own rollback. | open |
| The client still lists the running old site. | `substitute-site --wait` did not return (2 of 3). | The merged status included the replaced gateway's link. | fixed in 5b548d5b |
| The switch commits. | The command said that the standby was not ready (once). | Probably a repeated call, which checked the standby again. | changed in 5b548d5b |
| The cut-off old site gets a feed cursor from the substitute. | 400, which is not retryable (2 of 2). | Probably the cursor's key, which the old site lacks. | open |

## Without a find

Each case ran once.

- Both runbooks under uploads, a tenant's keyed uploads, deletes, S3 overwrites and the feed, with the old site dead, paused or cut off, and leaders killed between the steps.
  All 941 to 2,673 objects then had the right answer without the survivor and one more node.
- Used keys and signed paths whose objects were empty, large, expired, resumable, erased or compacted, or whose survivor's directory was rebuilt.
- A rebuild of the survivor's directory beside a fenced or a returning old site, and a rollback of the substitute's.
- A restore from a backup that precedes the substitution of either site. The feed answered 410, and deletes needed `confirm-unreachable` again.
- Old nodes that had taken objects down, compacted and converted while cut off, and returned with flipped bits, after the resync or before the switch. Erasures stayed `pending` until they were back.

One erasure stayed `pending` after their return. The test's link still cut off their ports.

## Not tried

`copy-disk`, the resync's budget and reserve, a full substitute, power loss, partitions within a site, the revocation of a key before the fence, and a second substitution.
