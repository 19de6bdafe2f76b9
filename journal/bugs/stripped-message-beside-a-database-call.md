# A stripped message beside a database call was `unverified`

**Found by** reading the proof.

**How it showed.** One span called a database and sent a message, whose trail the broker stripped. The whole trace had a gap: "nothing shows which of them a visit with no trail received".

**Cause.** Such a visit is matched by its parent span alone, and a traced server with no trail also replies with none. So it could be the database call's receiver, with the message still queued.

**Fix.** A visit that is [known to be a consumer](old-caller-behind-a-foreign-hop.md) is matched to a message first. Any other visit may really be either call's, and keeps the doubt.

**Test.** `a_stripped_message_beside_a_database_call_is_complete`.
