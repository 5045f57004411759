# What belongs in the manual

The manual had grown to 84,000 words, with an aim of 55,000. Each fix had added its rule to a design page, so those pages listed thresholds that only a package's editor needs.
Half of `formats.md` repeated drawings that the codecs have too, and the copies had diverged: the comment of `gateway/routes` lacked wide stripes, and each list of the directory's keys lacked some of the other's.

| option | result |
|---|---|
| shorter sentences | Rejected: many were already too dense to read. |
| deleting rules | Rejected: each states a limit or a reason that holds. |
| moving them to package comments | Chosen. A page keeps a mechanism's purpose, and the limits that a user or an operator can observe. |

Notes on cluster versions 1 to 4 went to the changelog. That left 67,000 words. A comparison of word trigrams before and after listed the sentences that were in no page, comment or journal entry any more.
Nearly all were tables that a comment or `--help` already had.

The cost: no test checks the names of settings in package comments, as it does in the manual, and tables read worse as the lists of a Go comment.
What remains is mostly reference and runbooks, whose rows are limits for users.
