# A Kafka handler that threw out of its loop fired no error

**Found by** a tester of the Java and Go plug-ins.

**How it showed.** The trace stayed `running` for ever, without its consumer.

**Cause.** The Java agent's iterator ends a message's span at the next `hasNext`, which never comes. Its context also stays current in the thread.

**Fix.** When the same consumer polls again or closes, or the thread dies, the plug-in fails and ends the span, and restores the context. Another consumer's poll does not count, nor a poll with every partition paused, since a handler may make those.

**Cost.** No code of the plug-in's runs between the throw and the catch, so a `break` looks the same and is stored as an error (`known_issue_a_kafka_loop_that_is_left_by_a_break_has_not_failed`). Before, it stayed `running` too.
Telling them apart would take an advice on `Throwable` itself, or on the application's loops.

**Test.** `a_kafka_handler_that_throws_out_of_its_loop_has_failed`.
