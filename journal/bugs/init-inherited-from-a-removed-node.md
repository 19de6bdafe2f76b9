# `init` gave new nodes the settings of a node that had been removed

**Found by** a tester of the operator's tools.

**How it showed.** store-0 was replaced, and the retention was later raised from 30 s to 30 days in every running node's folder. Two more replacements got 30 s again,
outvoted the third node, and 100 of 100 acknowledged traces expired.

**Cause.** [The earlier fix](default-outvoted-the-retention.md) copied the settings of the first folder that was ever made. Nobody edits that once its node is gone.

**Fix.** A new folder inherits from the oldest node that is still listed. If none of those has a folder, it inherits from the newest.

**Test.** `a_new_folder_does_not_get_the_settings_of_a_node_that_was_removed`, which failed without the fix.

**Cost.** None.
