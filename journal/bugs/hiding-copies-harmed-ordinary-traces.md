# Hiding copies harmed ordinary traces

**Found by** the tester of [the fix that hides copies](an-exception-repeated-a-hidden-value.md), within minutes and mostly with no rules file. All were that fix's own bugs, and the project's tests had passed.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A span was stored twice, once a later span had hidden a value that it repeated. | A span's identity masked only a value that was `[redacted]` as a whole, and keys are in its frame. | A text with the mark inside is a mask of its own, like a name with an alias. Other spans' values change no key. |
| One request with `?token=production` hid the environment of every later trace. | A source was redacted with a trace's values, and a link carries it once. | A source is searched only for its own values. |
| A hidden body of 300 kB beside 2,000 short texts took 33 s of the agent's CPU. | The value's spellings were made again for each text, outside the bound. | They are made once, and no search begins for a value that is longer than its text. |
| `Authorization: Bearer …` wiped a Spring stack trace. | Each `Bean` began like the value, and hashing every end after it used up the bound. | Only the values' own lengths are hashed. |
| `?page_token=500` hid the status code, and `?token=response` cut keys. | Any three bytes were a secret. | A copy in another attribute needs four bytes, and one in a key needs more than small letters. |
| `--password=#x` and `--password="x"` were stored. | An argument was read as a query. | An argument's value runs to its end, or to its closing quote. |
| Setting rules beside 6,000 held triggers of one request hung the agent. | Each trigger read and searched its whole trace. | Each trace is read once, into an index by name and label. |

Hiding the whole value wherever another span's value shows would have needed no change to identities. It would also have wiped the stack trace of every parent that repeats its child's exception.

**Cost.** A coordinator or store node of 0.8.0 still counts such a span twice, until it is upgraded. A hidden value of three bytes stays in other attributes.

**Tests.** The last four of `crates/rules/tests/copies.rs`, and `a_commands_secrets_are_hidden`. The last row was shown and checked only by the tester's script.
