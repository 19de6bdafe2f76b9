# One wrong clock expired every certificate

**Found by** the tester of keys and deployment. One store node's clock stepped 100 days ahead, which should only warn. Another node was restarted, could not link with it, and never became ready.

**Cause.** Certificates were judged and dated by each node's own clock. The same cut off an agent or a coordinator whose clock was ahead, for good, since it could not even dial for a renewal.

**Fix.**

- A store node dates and judges by the agreed time. That alone is circular, since a restarted node needs links to learn that time.
- So nobody checks the expiry of a store node's certificate. That gives nothing away: the same folder has the issuer's key, and can sign any expiry.
- Other nodes learn the time from each new certificate's date, and ignore the listener's expiry when they dial for one. A certificate that is older than the one in hand may be a replay, and never sets the time back past the node's own clock.
- A node renews when its certificate seems to come from the future, or a peer calls it expired.

A first design had a coordinator judge its peers by the learnt time alone. One certificate that was dated ahead would then have had it refuse the whole fleet for a day. A peer has now expired only by both times.

The tester of this fix found three more cases.

| Case | Fix |
| --- | --- |
| A lone store node that was 100 days ahead dated a coordinator's certificate. The guard against replays then refused every right one, for good. | The time may go back as far as the node's own clock. |
| Clocks at 1970 came before every certificate's start, which is in 1975. | No time counts as earlier than that. |
| A host that was 100 days ahead forgot the correction when it restarted, and needed a quorum. | The correction is saved with the certificate, and used if that seems expired. |

**Tests.** `nodes_link_and_renew_by_the_agreed_time_however_wrong_their_own_clocks_are` and `a_node_that_got_a_misdated_certificate_takes_the_next_right_one`.
