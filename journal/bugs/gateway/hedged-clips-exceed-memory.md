# One paused store took a gateway beyond its memory limit.

Status: fixed

- **Found by** a model testing uploads.
- **Symptom:** about 16 MB more for each hedged clip, with many TTLs.
- **Cause:** a losing record stays queued for the late store after its upload has released the memory, bounded only for each volume.
- **Fix:** all losers together get half of `upload_memory`. Beyond that the volumes of the oldest are closed. Keeping the uploads' permits instead would let one paused store block all uploads for 30 s.
- **Test:** `TestVolumeIsClosedOnceItsLosersExceedTheBudget`.
- **Cost:** a small gateway seals volumes sooner during a store's pause. The copy for a hedge in progress is bounded by its upload, but not charged.
