# A panic that an outer layer caught also fired `cancelled`

**Found by** a tester of the clients, with `CatchPanicLayer` outside the server layer.

**Cause.** The request's future is dropped after the panic has been caught, and a future that is dropped with no panic under way passed for one whose client had left.

**Fix.** The layer notes while it is inside the handler. If that is still so at the drop, the handler has panicked. It costs two writes of a byte in each poll.

**Test.** `a_panic_that_an_outer_layer_catches_is_no_cancellation`.
