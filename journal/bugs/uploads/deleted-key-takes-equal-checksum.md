# Other bytes of equal size and CRC32C got a key's deleted ID

Status: fixed

- **Found by** a model that listed it as a lead. A test then got 201 instead of 422.
- **Cause:** a deleted object cannot be read, so only its size and checksum were compared.
- **Fix:** the slot keeps 8 bytes of the content's SHA-256. Slots that earlier builds wrote have none.
- **Test:** `TestKeyOfADeletedObjectRefusesOtherBytesWithTheSameChecksum`.
- **Cost:** a SHA-256 of each upload with a slot, which was not measured, and 10 bytes per slot.
