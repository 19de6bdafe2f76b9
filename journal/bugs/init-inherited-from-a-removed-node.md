# `init` gave new nodes the settings of a node that had been removed

**Found by** a tester of the operator's tools.

**How it showed.** store-0 was replaced, and the retention was later raised from 30 s to 30 days in every running node's folder. Two more replacements got 30 s again,
outvoted the third node, and 100 of 100 acknowledged traces expired.

**Cause.** [The earlier fix](default-outvoted-the-retention.md) copied the settings of the first folder that was ever made. Nobody edits that once its node is gone.

**Fix.** A new folder inherits from the oldest node that is still listed. If none of those has a folder, it inherits from the newest.

**Test.** `a_new_folder_does_not_get_the_settings_of_a_node_that_was_removed`, which failed without the fix.

**Cost.** None.

## A node that was listed again

**Found by** a tester, as a lead. It showed with three runs of `init`: a node was left out, the retention was raised on the others, and the node was listed again together with a new one. It kept 30 s, and as the oldest listed node it gave them to the new one, so the two outvoted the third.

**Fix.** `init` records which addresses each run lists. A folder whose address the last run left out is no source for others, and gets a new folder's settings, except for its addresses, its `data-dir` and its sizes. Its former file is kept beside it.

**Test.** `a_node_that_is_listed_again_gets_the_present_settings_and_keeps_those_of_its_machine`. The program without the fix gave 30 s to both nodes in the same steps.

**Cost.** A node that one run leaves out by mistake loses any other setting of its own, and `init` says so. The first run after the upgrade has no record, and takes every node as listed before.
