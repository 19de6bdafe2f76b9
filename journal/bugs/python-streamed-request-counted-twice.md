# A streamed Python request counted twice

**Found by** a tester who reviewed [the fix for streamed bodies](python-streamed-body-was-outside-its-request.md), which caused it.

**How it showed.** A slow Flask handler that streamed its body fired `slow` twice, and gave its threshold two durations.

**Cause.** The request's own span and the span for the whole time both had the role `entry`.

**Fix.** There is no second span. The record of the request's span waits for the body, and then has the whole time and outcome, as under ASGI. A request that has
failed is recorded at once. A body that is neither read nor closed within a second releases the record too. Only if it is read after that does it get the second span.

**Rejected.** Giving the first span the role `top`: a `[[rule]]` looks at `top` spans by default, and would still fire twice. Counting only the first span: each body would be judged against a threshold that leaves bodies out.

**Wrong guess.** That Falcon's span ends inside the application, as Flask's and Pyramid's do. Its instrumentation ends it afterwards, and the first test imitated it wrongly.

**Tests.** `test_a_streamed_request_is_judged_once_by_its_whole_time_and_outcome`, and the four after it in `plugins/python/tests/test_bodies.py`.

**Cost.** A process that dies in mid-body loses the request's span, as it does any open span, with a `crashed` gap and a `crash` trigger. A request that fails only after its span was recorded, as by a background task, still gives a second duration: `test_known_issue_a_request_that_fails_after_its_response_gives_its_threshold_one_duration`.
