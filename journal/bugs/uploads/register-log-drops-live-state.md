# Orderly restarts and full tables forgot live registers

Status: fixed

- **Found by** a model testing uploads. Used paths took another object and tus uploads got 404, after many changes of other registers and a restart, or after 7,000 tus creations.
- **Cause:** the log discarded its older file by size, and the table evicted its oldest entries. A wrong clock at a start expired them too.
- **Fix:** a snapshot replaces the log. A full table refuses new registers, and keeps a quarter for short-lived ones. The table continues the time in its log.
- **Tests:** `TestLogIsBoundedAndHoldsAllThatTheTableDoes`, `TestFullTableRefusesNewRegistersAndKeepsRoomForKeys`, `TestWrongClockAtAStartExpiresNothing`.
- **Cost:** 503 for new registers on a full table, which `haystore_register_evictions_total` counts. A holder does not vote while it writes a snapshot.
