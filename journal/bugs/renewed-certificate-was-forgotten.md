# A restart forgot the renewed certificate

**Found by** the tester of keys and deployment. With folders 100 days old, a coordinator restarted while the store had no quorum. It took no link and pinned nothing, and 10 of 10 traces lost their callee's span.

**Cause.** Only an enrolled host saved its certificate. Any other node came back with its folder's expired one, and a renewal needed a write in the fleet's group.

**Fix.** Both halves, since each leaves a case open.

- Coordinators and hosts with their own folders save each renewal, as `renewed.pem`. That covers a store that is wholly down, but not a new pod.
- A store node that cannot list a certificate within a second signs it all the same, unless it is a claim to a host's name, which needs the group's order. A second message says that it is unlisted, and the node asks again until it is.
  That covers a new pod, but needs one live store node.

Key files are now also synced before they are renamed.

**Cost.** The second message is new in format version 11. The coordinator's unit and pod have a writable folder. A node with no saved certificate, an expired folder and no live store node still has no link: nothing could vouch for it.

**Tests.** `a_coordinator_with_an_old_folder_takes_links_after_a_restart_with_no_store` and `a_store_node_with_no_quorum_renews_a_coordinator_and_enrols_no_host`.
