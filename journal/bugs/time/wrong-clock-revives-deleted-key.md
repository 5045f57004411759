# One gateway's wrong clock let a key store its deleted object again.

Status: fixed

- **Found by** a model checking recorded histories. After a delete and a new register epoch, 20 of 20 repeats got a second ID if the first gateway was 75 minutes behind, or the second that far ahead.
- **Cause:** a gateway replaces a deleted ID that has outlasted its key on a stopped holder. It took that age from two wall clocks.
- **Fix:** it does so only if both clocks were confirmed. An ID with an unconfirmed time also counts as older than any loss of registers.
- **Tests:** `TestWrongClockDoesNotFreeTheKeyOfADeletedObject`, `TestWrongClockHidesNoLostRevocation`.
- **Cost:** a field in such a register. Earlier builds omit it, so their times count as confirmed.
