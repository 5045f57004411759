# `substitute-site --check` gave no warning although only the replaced site had the old objects

Status: fixed

- **Found by:** a model that substituted site b, and then site a during b's resync. The check said "can replace site a". After the switch, the objects of four volumes got 503 in both sites.
  Nothing was lost: all were readable once the second substitute had site a's old disks.
- **Cause:** the check covered the survivor's directory and names, but not its volumes.
- **Fix:** it warns while the survivor has a resync, and the runbook names the case. The switch is not refused, because uploads need it if that site is really lost.
- **Test:** `TestStandbyCheckWarnsDuringTheSurvivorsResync`.
