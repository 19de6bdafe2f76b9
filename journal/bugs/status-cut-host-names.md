# `status` cut hosts' names

**Found by** the tester of the operator's tools. Names of over 48 characters that differ at the end, as a managed cluster's nodes have, all printed alike, and `remove-host` refused the name that was shown.

**Cause.** Tables cut every column but the last.

**Fix.** A column that names a node or a zone is never cut.

**Test.** `a_hosts_name_is_never_cut`.
