# Node records through the Rust SDK

With the plug-in of 0.5.0 a span cost 22 µs, and an Express request 770 µs, which was nearly twice what the stock SDK added. The agent spent 39 to 52 µs more on parsing its JSON.
Trails, signatures, counts and the failure rule were written again in JavaScript. Python had the same problem, and [its answer](native-python.md) left `crates/plugin` for this one.

## Where the span lives

| option | for | against |
| --- | --- | --- |
| A native span, as in Python | one design | each `setAttribute` would cross Node-API, and each span would need a finalizer, which runs only between turns of the event loop |
| A span class of our own in JavaScript | 1.5 µs in a prototype with no events, links or limits | SDK 2 and SDK 3 check, cut and count attributes differently, so it would need both rules |
| The SDK's own span, which crosses at its start and at its end | every version keeps its own behaviour, and so do processors and exporters | built first; it missed 4 µs |
| **The same, with a constructor and an `end` of our own** | a fifth quicker, and all else is still the SDK's | relies on private fields, so it is used only if the first stock span has exactly those |

The native module keeps a place only while its span is open. Work under an ended span names the visit by a string that JavaScript holds, so nothing native waits for the collector.

A span crosses as one array of numbers and one string. Joining strings is cheap in V8, and the whole is converted to UTF-8 once.

## What each change gained

These are µs for a span of ten attributes, as the best of 200 batches on a machine with a load of 130. The medians were 20 to 50% higher.

| step | µs |
| --- | --- |
| 0.5.0's design: JSON in a spool | 13.1 |
| Native recording under the SDK's `startSpan` | 3.9 |
| A `startSpan` that checks attributes once, and skips an always-on sampler | 3.25 |
| The attributes are handed over whole, as a spread copy | **4.6** |
| The same through `Object.assign` | 3.0 |
| Span IDs in batches of 32, and quicker hex | no change beyond the noise |

The spread copy was a trap. In Node 20 such an object gets a new hidden class each time that it gains a property, and every span gains at least its stamp.

**A wrong guess: that the best batch predicts the benchmark.** On one core, in turns with another process and with its garbage collection, that 3.0 µs span took 5.3 on the busy machine, and 5.7 to 6.6 on an otherwise idle one that ran nine benchmarks at once.
Our own constructor and `end`, with no stamp when no other processor wants the span, brought the busy machine's figure to 3.3 to 4.2 in four runs. The idle machine was not measured again, and by proportion would give about 5.

The profile is flat: a sixth is in the native module, 7% in Node-API's conversions, and the rest is JavaScript. Putting a child's start off until its end would save a crossing,
but only for a span with nothing inside it, which is the benchmark's case more than a service's.

Spans that are never ended used to cost every span a sketch and a place in a `FinalizationRegistry`. Now only a span that two looks, a second apart, have found open gets those. The same look finds streams and late routes.

## The hooks

As in Python, ours replace functions inside the stock instrumentation, and leave it every unusual request. So there is never a second span, and its options keep working.
The stock hook parses a URL and its query for each request, and binds four emitters by replacing eight methods of each. Ours match the target against a pattern, and replace only `emit`.

`test/quick.test.js` compares about 130 cases with and without the plug-in, with the context that each listener sees. CI runs it with `http` 0.223 and undici 0.33. It was run by hand with 0.300 to 0.303 and with 0.34, 0.35 and 0.37.
That found a wrong guess: undici's `url.query` changed its form in 0.37, and not with SDK 3. An instrumentation that is bundled or loaded as an ES module cannot be reached, and keeps its stock hooks.

## A request still costs 0.7 of the stock SDK's

The aim was half. A first run on the busy machine gave 0.34, with an interval far too wide to believe. The idle machine then gave 0.82, 0.84 and 0.74, with Express's own span: 202 to 257 µs against 247 to 306.
The quicker span, and splitting a plain URL without parsing it, took that from 0.86 to 0.75 side by side. A later run gave 0.69 with or without Express's span, and 0.64 for `fetch`. The agent takes 6 to 9 µs.

Parts were then switched off one at a time. These are µs added to a request, each ±40, beside 290 to 330 for the stock SDK:

| variant | µs |
| --- | --- |
| The plug-in | 213 to 237 |
| Without the link's timer | 242 |
| Without binding the emitters to the context | 191 |
| Without watching requests, bodies and replies | 176 |
| Without recording, or watching bodies | 129 |
| `AsyncLocalStorage` alone, with no OpenTelemetry | 14 to 25 |

So the context is cheap, which was another wrong guess. But the API, the propagators, the hooks and Express's instrumentation take 0.44 of the stock cost before anything is recorded. No function of ours has over 12 µs, and the native module about 30:
each line runs once a request, from cold caches. Express also sets the prototype of each request and response, after which every property that a hook reads misses V8's caches.
Reaching half needs hooks that bypass the propagators and Express's instrumentation, or giving up the watch for broken bodies. Neither was built.

## Found on the way

- [An emptied ring forgot its open visits](bugs/emptied-ring-forgot-its-open-visits.md), which a spool did not.
- Node unloads an add-on with the last worker that uses it, while the SDK's thread and its SIGBUS handler go on. The module is linked with `nodelete`.
- The Rust SDK left the W3C flags out of a span, and gave a reply no address. Node had both, so `crates/plugin` now has them.

The agent still reads JSON spools, since 0.5.0's plug-ins must work while a fleet is upgraded. The price of the native module is a package for each processor, and one more flag for a bundler.
