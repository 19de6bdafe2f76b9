# TraceQL misread comments, filters and bare numbers

**Found by** testers. A comment was refused as arithmetic. Grafana's filter on a read by ID was ignored, so every span passed for a match. `{ duration > 1 }` matched everything.

**Cause.** The lexer skipped only white space, the read took no parameters, and a bare number meant nanoseconds.

**Fix.** Comments are skipped. The filter is refused by name, and so is a span's or a trace's duration above 0 that has no unit.

**Test.** The parser's tables in `parsing.rs`, and the refusals in `grafana.rs`.
