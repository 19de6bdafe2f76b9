# A restore changed its backup

**Found by** a tester of disks and the operator's tools.

**How it showed.** With one bit flipped in the `manifest` or a `base`, a restore replaced that file.

**Cause.** Every read of a small file mended it.

**Fix.** Reading changes nothing. A replica mends its files as it opens, and a node writes its others anew at each start.

**Test.** `a_backup_that_lacks_whole_groups_restores_the_others_and_stays_as_it_is`.
