# A retention for baselines expired errors

**Found by** a tester. `--retention baseline=1d` expired every error after a day.

**Cause.** A class that a list leaves out gets the list's longest time, and not the default.

**Fix.** A list must name `error`. Giving the other classes the default was the alternative, but it would silently shorten them under `error=30d,slow=7d`.

**Test.** `a_retention_is_one_duration_or_one_for_each_named_class`.
