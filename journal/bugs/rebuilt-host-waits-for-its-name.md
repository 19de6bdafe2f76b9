# A rebuilt host waits for its name

Open. **Found by** a review of enrolment. A machine that is built anew after a crash has a new key, and its name stays with the old one for five minutes. It has no link meanwhile, which is longer than a busy pool keeps requests.

Nothing has been built. These were weighed:

| Cure | Verdict |
| --- | --- |
| A wait of 30 s, or a link under the name while its holder is silent | Either lets any holder of `agent/` speak for a host that is only rebooting. |
| Trusting the former holder's address | Hosts behind one gateway share it. |
| A provisional name, such as the name and the key's first digits, while the holder is silent | It gives nothing that `agent/` does not give already. But a host's ID, its crumb and its pool follow from its name, so both changes of name must carry the pool and its pending triggers along. This is the one to try. |

**Test.** `known_issue_a_host_that_is_rebuilt_under_its_name_soon_has_a_link`.
