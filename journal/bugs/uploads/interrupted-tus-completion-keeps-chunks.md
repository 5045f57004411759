# A tus completion with an unknown outcome kept its chunks.

Status: fixed

- **Found by:** a model that checked recorded requests.
- **Symptom:** after a cut during the last `PATCH`, 4 of 100 uploads kept their chunks, and their erasure stayed `pending` for days.
- **Cause:** the write of the object's ID took effect but returned an error, and no later request discarded the chunks.
- **Fix:** each request for a completed upload discards its recorded chain. The client needs such a request to learn the ID.
- **Test:** `TestResumeAfterACompletionWithAnUnknownOutcomeDiscardsTheChunks`.
- **Cost:** one read and one repeated discard for each such request.
