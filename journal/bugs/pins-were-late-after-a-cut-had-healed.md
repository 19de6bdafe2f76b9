# Pins were late after a cut had healed

**Found by** a tester who checked a record of clients' requests.

**How it showed.** A host's packets were dropped for 7.5 s. Errors that fired 1 to 3 s after that were pinned on their other hosts up to 6 s late.

**Cause.** The agent never dialled beside an open direct link, and a relay needs another link that works. So it waited for TCP's next retransmission, which had backed off to 13 s after the cut began. A dial that began during a cut waited in the same way for its next SYN.

**Fix.** The agent dials again beside a direct link that owes a pong and brings no bytes. A new link has every trace offered and pulled again, which [once kept a starved tier from recovering](a-starved-tier-never-caught-up.md). So the new connection must first answer a ping, which a coordinator with a stuck core does not, and the old link then gets 200 ms more.
Every node's dial also tries a fresh socket each 400 ms beside its first.

**Test.** `a_mute_link_is_replaced_by_a_new_connection_but_only_by_one_that_answers` and `a_dial_from_before_a_cut_healed_ends_soon_after_and_a_slow_one_is_not_cut_short`.

**Cost.** A coordinator whose core is stuck gets a handshake from each host about every 2 s. An address that drops packets gets 2.5 SYNs a second from each dialler.
