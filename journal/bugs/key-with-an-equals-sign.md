# No filter could name a key with `=`

**Symptom.** Clicking such a value in a breakdown searched for the key's first half, and found nothing.

**Fix.** A filter's key may be in double quotes. The page and the search of the hosts' pools write every awkward key so. Leaving the link out, as a span's details did, would have left those values unsearchable.

**Tests.** `any_key_can_be_written_in_quotes`, and the page's test of attribute links.
