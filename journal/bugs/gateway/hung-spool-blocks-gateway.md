# A hung `data_dir` hung uploads and clip reads while the gateway reported ready.

Status: fixed

- **Found by** models testing the storage core and uploads.
- **Symptom:** requests had no response after 70 s, nor after a link cut.
- **Cause:** the spool ran file operations on the request's goroutine without a timeout. So did the volume map, on the goroutine that follows the directory.
- **Fix:** `vfs.Watchdog` runs them on at most 64 other goroutines. A caller waits for 10 s, and an upload only until the link is down. While an operation is overdue all others but the reads of downloads fail at once, transfers stay in memory, and `/readyz/uploads` answers 503.
- **Test:** `TestWaitForAHungDiskIsBounded`, `TestHungDiskDoesNotStopUpdates`, `TestGatewayWithAHungSpoolAnswersUploadsAndIsNotReadyForThem`.
- **Cost:** a goroutine for each 32 KiB of spool I/O. A transfer fails if one operation takes over 10 s.
