# A member whose name table did not open retried for ever

Status: fixed

**Found by** a model testing the name table.

**How it showed.** After one flipped bit in the table's log, the member counted as healthy without a table. While it led the directory, its site collected no garbage.

**Cause.** Only a block's checksum counted as corruption.

**Fix.** After any failure to open, the member discards its copy and rejoins, provided that another member leads the table. So a fault that all members share costs no copy.

**What failed.** Classifying Pebble's errors would have missed some: a missing file and a wrong size are not marked as corruption.

**Cost.** A transient failure to open costs a transfer of the table.

**Test.** `TestMemberThatCannotOpenItsTableRejoinsIfTheOthersFormAQuorum`.
