# A losing proposal deleted an object whose ID a repeat had returned

Status: fixed

**Found by** a model testing concurrent repeats with rolled-back register logs.

**Cause.** A gateway paused between two rounds of its proposal, and a repeat adopted and returned its ID. The holders then restarted from old logs and chose another object. The gateway resumed, saw that it had lost, and deleted its own object.

**Fix.** An object that was proposed goes to the settler, which deletes it only if the holders have run since it was stored.

**Test.** `TestLosingProposalStaysIfItsHoldersForgetARepeat`.

**Cost.** The duplicate of a concurrent repeat is deleted soon after the response. If the holders restart in that time, it stays, linked to the chosen object.
