# A register is forgotten if every holder that has it loses its log at once

Status: open

- **Found by** the model that wrote the layout. A key or signed path then takes another object, and a tus upload gets 404.
- **Cause:** a register is in one site, and is certain to be on only two holders. An old copy of `data_dir` has the same log ID, so its node does not abstain.
- **Fix:** none. One surviving holder restores the value. Without one, "used" and "unused" look alike, and a path has no time of issue, so abstaining would refuse half of all signed uploads for seven days after a site is rebuilt.
- **Tests:** `TestValueSurvivesTheLossOfEveryLog`, as an expected failure.
- **Cost:** none.
