# A seal's resources could make a pack that no message holds

**Found by** reading. The client measured a seal by its spans alone. With over 256 MiB of distinct resources its pack could never be sent, and would be tried for ever, holding one of its shard's four places.

**Fix.** Distinct resources and scopes count past 16 KiB, so such a seal is refused as `too_large`, and usual packs are cut as before.

**Test.** `a_seal_whose_resources_are_too_large_for_a_message_is_refused`. Its resources compress, so it shows the refusal and not the endless retry.
