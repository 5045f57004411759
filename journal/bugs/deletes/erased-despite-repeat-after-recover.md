# `erasure-status` of a recovered object omitted a later duplicate of its original

Status: fixed

**Found by** a model testing the operator's tools. A keyed upload was deleted, recovered and then repeated. The recovered ID became `erased` while four nodes had the repeat's duplicate as trash.

**Cause.** [A recovery](erased-despite-recovered-original.md) copies the links that the original has at that time, and the check followed only direct links.

**Fix.** The check also follows the links of each erased copy, each once.

**Test.** `TestErasureCoversTheCopiesOfACopy`.

**Cost.** Another round of calls for each level of indirect links.
