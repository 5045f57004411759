# `TestIdleConnectionYieldsItsSlot` failed on a busy machine

Status: fixed

- **Found by:** a model fixing the clients, in one of four runs with the race detector.
- **Cause:** the test's burst takes about 22 s on one connection slot. With over 30 s, the idle connection's read deadline had passed before the test read its end.
- **Fix:** that read gets its own deadline.
- **Cost:** none.
- **Test:** the same.
