# A revoked folder kept its tokens

**Found by** the tester of keys and deployment. After `init --revoke KEY,agent`, with every folder copied and every agent restarted, the stolen copy's `node.token` got a 202 from another host's
`POST /api/v1/leave`. That host left the fleet, and so dropped out of every verdict.

**Cause.** Revocation knew only keys. `init` wrote a folder's `node.token` once, and replaced it only for `--new-authority`. Nodes also read their tokens only at the start, though the manual says that a revocation needs no restart.

| In an agent's folder | Opens | A revocation now |
| --- | --- | --- |
| `key.pem` | Enrolment | Refuses it, as before |
| `node.token` | Every host's own HTTP port | Replaces it. So does a rotation. |
| `metrics.token` | `/metrics` on every node | Replaces it |
| `cluster-key` | No port, but it signs trails | **Leaves it.** It also hashes trace IDs on every link, so it cannot change while a cluster runs. That is a known issue. |

**Fix.** `--revoke` replaces every token that lay beside the key, in any role's folder: a store node's revocation now replaces the API's tokens too. An enrolled host's key stands for the folder `agent/`.
A node reads a token's file again when what it read is a second old, or when it is shown another token.

The first fix looked in the folder to see which tokens it had. Its tester deleted a stolen store node's folder first, and the API's token stayed. The folder's role now decides: `revoking_a_folder_that_is_gone_replaces_its_tokens_too`.

**Rejected.** Keeping only a hash of the tokens on hosts would spare Prometheus a new token. But 0.6.0's nodes read the same folders, and operators use `node.token` from the host's own folder.

**Cost.** After a revocation Prometheus needs its new folder, and cannot scrape a node that lacks its own. A request with the read token or the metrics token costs one or two reads of a small file, on a blocking thread.

**Test.** `revoking_a_key_ends_every_token_that_lay_beside_it_and_no_other`.
