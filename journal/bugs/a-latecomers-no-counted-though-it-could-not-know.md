# A latecomer's "no" counted though it had rebooted or ran a stock SDK

**Found by** a tester.

**How it showed.** A host joined a zone that was cut off, and served a mirror. It then rebooted in order, or its stock SDK held the visit. After the cut, 10 of 10 traces turned `complete` for good.

**Cause.** The check of latecomers had its own list of what spoils an answer, which lacked a young pool and a stock SDK.

**Fix.** `Answer::doubts` lists the reasons, for latecomers and for lifts. A pool that is over 2 s younger than its stay has followed a lost one.

**Cost.** A latecomer that rebooted in order is a gap for the traces of that time, even where it had no part.

**Test.** `a_latecomer_whose_pool_is_younger_than_its_stay_cannot_say_no` and `a_latecomer_with_a_stock_sdk_cannot_say_no`.
