# A departed host's stored links were not followed

**Found by** a tester.

**How it showed.** A related trace was flagged after its host had left. The trace that it linked to was neither collected nor refused.

**Cause.** Stored links were given back only to the host that had recorded them.

**Fix.** The links of a host that has left go to one that is heard.

**Cost.** That host's name is on the related triggers.

**Test.** `another_host_follows_the_stored_links_of_one_that_has_left`.
