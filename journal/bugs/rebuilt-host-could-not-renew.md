# A restore forgot the keys of live hosts

**Found by** a review of enrolment, and by the tester of the operator's tools. A backup binds each name to the key that it had then.

- A host that was rebuilt since keeps its name's host alive, so the backup's key held the name for ever, and the new certificate would have expired.
- A host that enrolled since had no listed key until its next daily renewal. A twin took its name, and 0 of the true host's 10 failures were stored.

**Fix.** A coordinator shows each cluster the certificate of each of its links, once. The store lists one that is genuine, if the name has no key or one with an earlier certificate. A former key's certificate is always the earlier one.

**Two wrong plans.** A refused host was to show its certificate in the handshake. But a store node of 0.6.0 [gives the name to anyone who does so](enrolled-certificate-passed-for-a-reserved-name.md), so in a rolling upgrade every displaced host would have taken its name back.
Sending it in the request was safe, and was built, but mended only the first case and only at the next renewal.

That version's test failed now and then. Certificates are dated in whole seconds, and the test's two keys can enrol within one, which is the likely cause. A name now never changes hands within the second of its last certificate.

A coordinator also asks for the whole list of holders when the store's ID changes, since a restored store can reach the same count of changes with other names.

**Cost.** After a coordinator's start, the fleet's leader checks one signature for each host. The request needs cluster version 11.

**Test.** `a_host_that_was_rebuilt_since_a_backup_has_its_name_again_after_the_restore`.
