# A volume that closed while a relay opened its replica left that replica open for a minute

Status: fixed

**Found by** `TestRefusedOpenClosesTheOtherCopy`, once. That failure did not repeat; its cause was read from the code, and then staged.

**Cause.** The close cancelled the call, so the store saw a broken connection and waited for another relay.

**Fix.** The call gets another second, after which the relay can finish the replica.

**Test.** `TestVolumeThatClosesDuringAnOpenFinishesTheReplica`.

**Cost.** A stalled store holds such a call for a second longer.
