# A ruling hid a trace from a search by class

**Found by** two testers.

**How it showed.** A `cleared` trace's entry rebooted. The trace then read `undecided`, while searches and kinds called it `cleared`.

**Cause.** A read derived the class from the gaps after rulings, and the index from those of the seal.

**Fix.** [A ruling changes no class](../rulings-change-no-class.md).

**Cost.** It needs cluster version 13.

**Test.** `a_search_by_class_or_doubt_agrees_with_a_read_after_any_ruling`. `a_ruling_from_before_version_13_makes_the_revision_that_it_always_has` guards served revisions.
