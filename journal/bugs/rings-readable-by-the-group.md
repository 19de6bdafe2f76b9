# Applications could read each other's rings and spools

**Found by** a review of the manual's limits.

**How it showed.** In the shared folder every file had the mode 0660 and the applications' group.

**Cause.** The group was the only way in for an agent that runs as another user.

**Fix.** The agent gives the folder a default access list that names the owner and itself, and gives the group nothing. An application's
`chmod 0660` then sets only the mask, so this holds for older SDKs and for Node, which cannot set such a list. Files from before the upgrade
keep their mode until their process restarts, since the agent does not own them.

**Tests.** `in_a_shared_folder_the_group_can_read_the_key_and_no_applications_file` in the agent.
