# The elapsed time could gain 75 s when a member moved to another time namespace

Status: fixed

- **Found by** a model checking assumptions about the kernel. Time namespaces share the boot ID, but offset `CLOCK_BOOTTIME`.
- **Fix:** a nonzero offset is part of the boot ID. The namespace's inode number would not do, because the kernel reuses it.
- **Test:** `TestBootIDDiffersBetweenTimeNamespaces`.
