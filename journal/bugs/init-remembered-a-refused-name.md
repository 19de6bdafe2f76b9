# One refused name made every later `init` fail

**Found by** a tester of the operator's tools, who gave `--web-names` the short name of the Kubernetes Service, `web.backtrail`.

**Cause.** `init` had learnt to remember its lists, and wrote them before the authority refused the name. No flag takes a name away. Reading on showed a worse case: with
`--new-authority`, the old authority and tokens were already gone when the name was refused.

**Fix.** Every name, the nodes' too, is checked before anything is written.

**Test.** `a_name_that_init_refuses_changes_nothing`, seen to fail first.
