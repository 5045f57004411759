# `directory backup --from-disk` failed on a read-only mount

Status: fixed

**Found by** a model testing with failures reported against other systems.

**Cause.** Pebble creates its `LOCK` file even when it opens a database read-only.

**Fix.** `ReadStoppedMember` takes no lock if that fails with EROFS. It also returns corruption as an error, instead of a panic.

**Test.** `TestStoppedMemberIsReadOnAReadOnlyFileSystem`.

**Cost.** Through a read-only bind mount of a running member's `data_dir`, the command cannot tell that the member runs.
