# The shared certificate took the name of a host that had its own

**Found by** a review of the manual's stated limits, and shown by a tester of the operator's tools.

**How it showed.** An agent with the folder `agent/` and `--name till` joined as `till`, though `init --agents till` had given that host its own certificate.
So a host's own certificate protected nobody while the shared one existed.

**Cause.** A coordinator checked a named certificate against the name, and knew nothing of which names had one.

**Fix.** `init` writes those names to each coordinator's folder, and a shared certificate is refused for them. Remembering which hosts had once shown their
own would have needed no file, but leaves each name open until its host first joins. In the coordinator's certificate, 2,000 names would bloat every handshake.

**Test.** `the_shared_certificate_cannot_take_the_name_of_a_host_that_has_its_own`.

**Cost, and what is left.** Adding such a host now means copying a file to the coordinators. The first version read it only at start, which the tester's script, that restarts nothing, showed to be too little. Any agent can still supply spans for any trace ID, which is what an agent is for.

A tester of the operator's tools noticed that a folder from 0.4.0 has no list of those hosts, so `--new-authority` left them on the old one. `init` now also takes
the names from the folders in `agents/`. Test: `new_folders_and_a_new_authority_keep_the_operators_settings_and_a_missing_authority_is_refused`.
