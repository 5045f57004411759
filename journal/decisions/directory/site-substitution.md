# Substituting a site

**Problem.** A rebuilt site used the old site's certificates, so nothing but its directory's key told the two apart. Leases, relays, registers and member discovery accepted both.
The survivor's members needed edits and restarts, a standby could not run beforehand because its first call would have replaced the live site, and an old site that still ran served deleted objects.

## Identity

| option | result |
|---|---|
| a standby flag in the directory, and a check in each handler | rejected: every present and future call across the link needs the check, and an old node that reaches the new members joins them |
| a new certificate authority | rejected: it needs the edits and restarts that were to go, and leaves no channel for the fence |
| a random deployment ID with a counter | equivalent, but needs both values in every message |
| **a generation in the certificate, checked by the transport** | chosen: one check at each end, and a value that only rises merges in any order |

At first a standby accepted generation 0 of the other site. A survivor that runs the previous release checks nothing, and would have taken it for a rebuilt site. So a standby accepts nobody before the switch.

## One second site

Refusing the old site is not enough: a gateway that is cut off from its directory never learns of the switch, and needs no directory to append. Waiting for every node would let one dead machine stop uploads.
One fenced write replica ends a volume's acknowledgements, so the survivor seals its open volumes before it allocates new ones.

## What waits for the fence

The plan was deletes and overwrites. But the old site's name table would also answer that a new name does not exist, so all writes of names wait. A new ID is safe, because not-found needs evidence.
A fenced directory keeps running, unlike a replaced one. If it exited, a lost confirmation could not be repeated.

## Lost registers

Half of all keys were refused for 75 minutes, because any of them might have had an object.

| option | result |
|---|---|
| accept them | rejected: a repeat gets a second ID, and a signed path a second object |
| write each register in both sites | rejected: keys already miss their target for CPU time |
| **read the registers' names from the survivor's recent needles** | chosen: no cost before a loss. Keys that were used stay refused, because a needle does not show which attempt won. |

## Evidence

The simulator's kind `substitute-site` checks both properties. Its first run left a duplicate unerased: the simulated operator did not look for the copies that a replaced gateway had left.
That guess was wrong or incomplete: seed 4 with `-duration 10s` still leaves such bytes, for a deleted object whose upload was repeated at a gateway of the old site.
The checks find all four seeded bugs of the fence.

Tests with separate processes then found five bugs:

| bug | fix |
|---|---|
| A volume that could not be sealed was missing from the index of registers, so a key took a second object. | The record says that a volume was skipped, and lost registers then stay refused. |
| A survivor whose name table had not merged fenced the only site with the names. | The command refuses that without `--force`. |
| A survivor that was rolled back presented a mark of the old site's table, which the substitute took for its own rollback. Both then reported lost names. | A mark is stored with the origin of its directory. |
| `status` merged the view of the replaced site, so `--wait` never ended. | A status names its generations. |
| The commit ends the leader's term, and the repeated call reported a failure. | A repetition succeeds whatever the state of the standby. |
