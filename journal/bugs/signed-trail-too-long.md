# A signed trail passed 128 characters

**Found by** the lab: `storm` with 200 hosts failed each time with "header too long".

**Cause.** The signature added 8 characters to a member of up to 125, and the limit in the SDK's test was raised to fit. W3C Trace Context
has a proxy that must shorten `tracestate` drop members of over 128 characters first, so the trails of deep calls were the first to go.

**Fix.** A call carries at most 7 crumbs, in Rust, Python and Node, so the member has at most 121 characters. Readers still take 8.
A shorter signature would have been easy to guess: only 3 characters were free.

**Tests.** `a_signed_trail_stays_within_125_characters_however_deep_the_call`, the vectors "full trail" and "too many crumbs", and the earlier limit in
`mutated_headers_never_panic_and_never_make_a_bad_header`.

**Cost.** A call that is over seven hosts deep names one earlier host fewer. The caller and the entry are always named, and the roll call finds the rest.
