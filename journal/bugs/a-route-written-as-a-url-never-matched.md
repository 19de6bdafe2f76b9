# A route that was written as a URL never matched

**Found by** a tester.

**How it showed.** `--route` took a URL, an address with a path, a list and a bare IPv6 address. No call matched them, so traces that had called the service were `complete` without it.

**Cause.** Any text passed for an address, and was compared as text.

**Fix.** Both sides are read as a host and a port, and IP addresses are compared by value. An item after a comma counts both as a service and as a further address, since matching too much only leaves a doubt. Text that no call could match is refused.

The other declarations were read for the same mistake. A mistyped name in an inventory becomes an expected host, which is a gap in every trace. `--export-delay` needs a unit. A `[[push]]` table with a mistyped operation does match nothing, but any text can be a span's name, so that cannot be refused.

**Cost.** A coordinator with a wildcard or a subnet in a route no longer starts.

**Test.** `an_address_is_read_as_it_was_meant` and `an_address_that_no_call_could_match_is_refused`.
