# How many restarted originals a final length needs

## Problem

A volume whose writer and stores had all restarted was sealed at the longest of any three originals. If those three had
been rolled back and the fourth was unreachable, the length was too short, and the fourth was then retired as surplus.
The documents admitted this, but it contradicts P1: a site plus one machine is three originals.

| reproduction | before the fix |
|---|---|
| `TestRolledBackOriginalsDoNotSealAnOpenVolume`, real directories | sealed at 40 of 100 needles |
| `TestOneIntactOriginalLosesNothing`, real processes | acknowledged needles were missing from the copies of both sites |

The sealing simulation had missed it because its failure model was derived from the rule under test: at most
`minRestartedCount - 1` rollbacks. It now damages any three originals, and the old rule is one of its seeded bugs.

## Options

These were compared by argument; only the last was built.

| option | verdict |
|---|---|
| a store proves that it was not rolled back | needs a record outside the disk that is as new as the last acknowledgement, so a commit per append |
| wait for the fourth original, up to a timeout | the same loss, later |
| all four, without exception | one replaced disk leaves a volume unsealed for good |
| a provisional length that a returning original may raise | needs no operator, but lengths would stop merging by minimum: a new fact format, stripes that become short, and removal orders that depend on a length |
| compact and move unsealed volumes, keeping only the silent original | needs no operator either, but removes originals before there is a final length, which invariant 5 forbids, and uses up the originals that can testify |
| seal on any one testimony if the other three are lost | ends every wait, but is weaker than before if a site starts on empty mount points |
| **four, or three and one that is known to be lost** | chosen: it never gives a shorter length than the old rule |

"Lost" comes from the directory's records and never from silence. The other site's verdict arrives with the description
that a recovery already fetched, so no stored format changed. A directory of the previous version sends none, and is waited for.

## What the longer wait exposed

Before, a volume rarely stayed unsealed with its appends over, so these had little effect.

| defect | fix |
|---|---|
| Every copy of an unsealed volume counted as complete. One original of 100 needles and two of 40 would have passed the audit. | Copies shorter than the longest are repaired. |
| `safe-to-restart` still counted the shorter copies, so it passed the site's only complete holder during that repair. | It takes the length of the latest recovery from the scheduler. A new leader has none until its first recovery. |
| A volume without needles, as most spares are, was never repaired, so the audit and `safe-to-restart` would have waited for the operator. | It gets empty replicas. The first fix missed volumes whose files had not been created, which the process test hit in a later run. |
| The repair length only rose, so repairs failed for good once the longest original was lost. | It is the result of the latest recovery. |
| Only originals gave the final length. The intact one may be copied and then rolled back itself. | Repair copies can raise it, though they do not count towards the three. |
| Copies on a disk that had failed to mount were not described, so they did not prevent a shortening. | They are. |
| A torn append gets its original marked damaged within `repair_timeout`, which ended its testimony and left only two. | It keeps testifying to its intact end. |
| A disk counted as replaced only if the new one came in the same restart, and `remove-node` skipped disks that had already disappeared. Nothing could have ended the wait. | Both now cover every missing disk of the node. |
| An unwritten volume needed all four disks, so with a dead machine it stayed "unreadable" ([power-loss.md](../../measurements/power-loss.md)). | It follows the same rule as any other. |

## Cost

Nothing changes while one of a volume's four stores has kept running, which covers any single failure and the loss of a
site. Otherwise, with one holder dead, its open volumes wait for it or for the operator. They are read and repaired,
and `admin audit --wait` and `safe-to-restart` succeed (`TestDeadMachineAfterRestartOfEveryProcess`). Their compaction, `erase_deadline` included, and a drain of their
holders wait too. The shorter originals keep their space meanwhile.

## What remains

- If three originals were rolled back, and the fourth's node is removed or starts on an empty mount point, the volume is sealed
  short although that disk might return.
- A restore seals at the longest copy that it finds, so `--skip-store` has the same effect.
- As before, a volume with two lost originals and two restarted ones is never sealed.

## A hang that was not reproduced

`admin safe-to-restart --wait` had once waited for over 2 minutes in 64 runs of `TestRunbookRollingRestart`, four at a time on two
cores. It did not in 64 more runs after this change, nor in 12 before and 12 after it side by side. The defects above cannot explain it,
since the node in question had not restarted. One untested candidate: the check requires two other *healthy* stores, and probation
can last that long. Of the 64 runs, 28 failed on requests that got no successful answer, at a load average above 100 from other work.
The 24 runs side by side all passed.
