# A new pool was told only once of its host's stock SDK

**Found by** a review. With those links reset on purpose, 1 of 1,500 harsh seeds had a stock SDK's host in no gap.

**Cause.** `HadExporters` was sent once. If its link broke, the next `Hello` had the same epoch, and cleared the flag. It was not sent at all
if some other stock service had exported to the new pool first.

**Fix.** The host stays in doubt, and gets the message after each `Hello`, until one shows that the pool has had it.

**Test.** `a_new_pool_is_told_of_the_old_ones_stock_sdk_until_it_shows_that_it_knows`.

**Cost.** None measured.
