# A store node that filled quickly passed its `--max-disk` (open)

**Found by** a rerun of a tester's script, which fills three nodes of 100 MB with traces of 400 spans.

**How it showed.** Errors are refused from 95%. In one run a folder stood just over 100% when the traffic had stopped, and it did not grow afterwards. Ten other runs ended between 95 and 99%.

**Cause.** Not traced. The likely one is the packs that are in flight before a node's count of its bytes reaches the leader.

**Wrong guess.** It looked like a regression. Side by side, two runs each of 32be1e9, e9bf414 and 4650670 all ended at 97.4%.

**Test.** None yet. No fix was tried.
