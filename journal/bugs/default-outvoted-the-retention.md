# The default outvoted the retention, and `init` dropped settings

**Found by** testers of the operator's tools. Growing a store with `init`, or replacing its authority as the manual said, took a
retention of 720 h to 72 h, and 60 of 60 four-day-old traces expired. Running `init` again also dropped web names and a DNS name for the
coordinators. With `authority/` put away, it replaced every certificate. And `stores --config` overrode `--stores`.

**Cause.** A node that was given no retention voted for 72 h, and nothing on disk kept what the cluster had been told. `init` wrote new
folders from nothing.

**Fix.** The layout keeps the agreed retention, and it becomes shorter only by a majority of all members. A node with no setting takes
the longest of that and the others' settings. `init` gives a new folder the settings of its role's first, with files such as
redaction rules. It remembers its lists, and refuses nodes' folders without their authority. `--new-authority` replaces the
authority in place. A run in a new folder cannot know the old settings, so it warns.

**Tests.** `nodes_that_are_given_no_retention_keep_the_clusters`,
`new_folders_and_a_new_authority_keep_the_operators_settings_and_a_missing_authority_is_refused` and
`flags_of_the_stores_command_override_its_file`.

**Cost.** Taking `--retention` away no longer brings back 72 h.
