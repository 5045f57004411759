# A loss of register logs that is dated over a day ahead is ignored

Status: fixed

- **Found by:** a model reviewing the journal against the code. A key or signed path could then take a second object.
- **Cause:** a loss has the time of its epoch, and epochs never decrease. Gateways ignored a loss over a day ahead, so that it would not block its registers until then.
- **Fix:** gateways no longer ignore it. From cluster version 5, a leader records its own time beside such a date, and gateways use that. A first attempt kept the original date in tus uploads, which hid a second loss: misdated epochs differ by only milliseconds.
- **Cost:** one field per member. The lost registers are refused until a leader with a right clock has redated the loss, and in the last day before the wrong date.
- **Test:** `TestLossDatedByAFastClockIsNotIgnored`.
