# A store node's files were open to other users

**Found by** a tester of the operator's tools. In a data folder made with `mkdir`, another user read `cluster` and a search segment with the
IDs, times and classes of about 40,000 traces.

**Cause.** Only logs and folders that the node made had a mode. The systemd unit's own mode hid that.

**Fix.** A node sets its umask to 077, which also reaches the files of the index's library. At each start it closes the data folder and its own files in it.
It leaves a sticky folder such as `/tmp` as it is, and warns if it may not change the folder.

**Test.** `a_folder_that_was_open_to_other_users_is_closed_to_them`.

**Cost.** A backup must run as the node's user or as root.
