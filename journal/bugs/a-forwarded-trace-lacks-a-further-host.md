# A forwarded trace lacks a further host in doubt

**Found by** a tester. **Open.**

**How it showed.** One bystander was down, so traces were `unverified`. Another host then lost late work with its power. The store's next revision named that host, and the backend never got that revision.

**Cause.** A ruling is forwarded only if it changes the verdict or the doubt. The copy is still `unverified`, but names only the bystander.

**Why it is open.** A ruling does not know which traces the lost host had. To forward each would send a marker for every watched trace at each host's loss: about five million in a storm of 75,000 a second (computed). No other fix was tried.

**Test.** `known_issue_a_ruling_that_only_names_a_further_host_is_forwarded`.
