# A streamed Python body ran outside its request

**Found by** a tester of the clients.

**How it showed.** A Flask or Django generator called another service and raised. The trace was `complete` without the callee. A slow body fired nothing, nor did a death inside one.

**Cause.** The stock span has ended and is detached before the server reads the body.

**Fix.** Each step of the body, and its closing, runs with the request's span current, or with the span that the body left current. A visit is open from the first step to the last, and ends with one more span that has
the whole request's time and outcome. It opens at the first step, since a body that is never read would never close it.

**Tests.** `test_a_streamed_body_is_part_of_its_request_and_keeps_it_in_flight`, `test_an_asynchronous_body_is_part_of_its_request`; `test_a_body_that_is_made_already_adds_nothing` for the other side.

**Cost.** The second span [counted twice](python-streamed-request-counted-twice.md), and has since been replaced. A body that hangs fires `slow` when it ends, and not `still_open` before.
