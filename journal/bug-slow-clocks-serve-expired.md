# A site that restarts with slow clocks while the other is dark serves expired objects again.

Status: open

- **Found by:** a model testing the storage core.
- **Symptom:** during a cut, every process of a site restarted, with the nodes' clocks 10 minutes behind. An object that had answered 404 was served again.
- **Cause:** no running member has the site's earlier time, and the other site gives none. So the directory takes the nodes' median, although it precedes the elapsed time that each member has saved.
- **Considered, and not built:** giving the gateways no time while the site's precedes the saved one. A site whose clocks were ahead and have been corrected has the same files and readings. It would refuse all expiring objects and signed URLs until the other site returns, and a restart is the documented way to correct it.
- **Test:** `TestSiteThatRestartsWithSlowClocksServesNoExpiredObject` is expected to fail.
