# Java delivered no batch again after one 413

**Found by** a tester of the clients, with nginx's default limit of 1 MiB before the agent. After the agent's restart no healthy visit arrived, and later over 250 of 1,200 failures were neither stored nor counted.

**Cause.** The outbox posted all that waited as one request, and kept all of it after any failure. So the request only grew, and the note that counts dropped failures was in it.

**Fix.** A post has 512 KiB at most, and one that gets 413 or 400 is halved. A line that is refused alone is dropped. That leaves its visit short, and a failed request is counted as refused.

**Cost.** A backlog takes more requests.

**Test.** `aBacklogThatIsTooLargeForAProxyGoesInPartsAndASpanThatNeverFitsIsCounted`.
