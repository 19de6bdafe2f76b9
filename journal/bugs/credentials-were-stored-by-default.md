# Credentials were stored by default

**Found by** a review of the manual's caveats. Only `init` wrote redaction rules. So `up`, a cluster that was set up by hand, an agent that had lost its file, and anyone who wrote a rules file for another reason stored `Authorization` headers.
Secrets in a URL stayed under any rules, unless the whole URL was hidden.

**Cause.** [A default in the agent had been rejected](../redacting-by-default.md), partly because it would change what tests show.

**Fix.** The patterns are part of every set of rules, and `redact_credentials = false` takes them out. A URL loses its password and the values of secret parameters, and those count as hidden values in names and messages too.

**What went wrong on the way.** Any rule at all used to make the agent hide what it could not search: a hung visit's name became an alias, a label from the SDK was dropped, and a span's malformed end was cut off.
With the built-in patterns that failed 25 of the agent's tests, whose spans are random bytes, and it would have hidden the name of a first hang from every new user. Those three now apply only once the operator lists keys, as `init` still does.
So under the built-in patterns alone, a running visit's name can repeat a credential that is in no query. That is part of the known issue about names.

Searching every value for URLs would end the shortcut by which a template spares a span its decoding. So only keys that usually hold URLs are searched, and only if the span has a `=` or an `@`.

**The tester of this fix** found three faults in it.

- A URL's user with no password was taken for a token, so `postgresql://orders@db` hid the word "orders" in every name of the trace. It must now have 32 letters.
- Splitting a URL into words missed a password with `&`, a list of brokers, JDBC's `;`, Go's JSON and Rails' brackets. Passwords and parameters are now found apart.
- An agent whose `rules.toml` was deleted restarted without the operator's own keys, and no longer even warned. It now goes on with the last good rules: `an_agent_that_has_lost_its_rules_file_goes_on_with_the_last_good_one`.

**Cost.** An agent with no rules now checks each flagged span's template, as one from `init` always did.

**Test.** `credentials_stay_on_the_host_unless_the_rules_let_them_go`.
