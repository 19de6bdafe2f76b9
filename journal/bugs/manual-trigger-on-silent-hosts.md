# A manual trigger whose trace is only on silent hosts is not stored in 10 s

Found by the history check. Nothing shows that such a trace exists, and storing it would store every mistyped ID while any host is silent. Revision 1 never changes, so a plain read of a real one would also be empty for good. A read names the hosts.

No fix is possible, so the promises state it. The test is `a_manual_trigger_whose_hosts_are_all_silent_is_stored_once_one_is_back`.
