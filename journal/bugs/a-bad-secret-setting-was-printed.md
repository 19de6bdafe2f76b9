# A bad secret setting was printed

**Found by** a tester's reading. `BACKTRAIL_FORWARD_HEADER="Authorization: Bearer …"` lacks its `=`, and the error put the token in the log.

**Cause.** The check of the settings quoted every bad value.

**Fix.** The check leaves out the value of each setting that `--help` hides.

**Test.** `a_secret_that_is_not_valid_is_not_printed`.
