# After a restore, a rebuilt host could not renew

**Found by** a review of enrolment. A backup binds a name to the key that it had then. If the host was rebuilt since, its new key keeps the name's host alive, so the backup's key holds the name for ever, and the new certificate expires.

**Fix.** A host that is refused asks once more with its last certificate. If that is genuine and later than the listed holder's, the store itself must have handed the name over, and does so again. A former key's certificate is always the earlier one.

**A wrong first plan.** The host was to show that certificate in the handshake. But a store node of 0.6.0 [gives the name to anyone who does so](enrolled-certificate-passed-for-a-reserved-name.md), so in a rolling upgrade every displaced host would have taken its name back.
The certificate goes in the request's field for the key, where 0.6.0 refuses it as no key.

A coordinator also asks for the whole list of holders when the store's ID changes, since a restored store can reach the same count of changes with other names.

**Test.** `a_host_that_was_rebuilt_since_a_backup_renews_after_the_restore`.
