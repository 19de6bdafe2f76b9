# An enrolled certificate passed for a reserved name

**Found by** a review, while looking for a way in which a host could prove its name after a restore. A host's own folder takes its name back from any key, and the store took every certificate with a host's name for such a folder's.
So a key that had lost its name could put `ca.pem` beside its enrolled certificate, use that as `--tls-dir`, and displace the live holder at once.

**Fix.** A folder from `init --agents` also lists its name as a host in the certificate, and an enrolled certificate never does. Only the first kind now overrides a holder (`Subject::is_claim`). Folders of 0.6.0 already have that form.

**Test.** `a_former_key_cannot_take_its_name_back_by_passing_for_a_hosts_own_folder`.
