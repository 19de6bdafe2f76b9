# After one 413, a Go plug-in never delivered a batch again

**Found by** a tester of the clients, with no folder and nginx's default limit of 1 MiB. After an agent's restart, no healthy visit arrived, and over 250 of 1,200 failures were neither stored nor counted.

**Cause.** The outbox posted all that waited as one request, and kept it all after any failure.

**Fix.** A request that gets a 400 or a 413 is halved, as in Python and Node. A line that is refused alone is dropped, and counted if it is a failure. No failure is lost now.

**Test.** `TestABatchThatAProxyRefusesGoesInPartsAndAFailureThatCannotIsCounted`.
