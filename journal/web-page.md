# A page that names the failing service

On-call starts from a symptom. Triggers fire where a request enters, so grouping by cause gives lines such as "gateway, upstream
failed": true, and useless. The first view has to say where the failure began.

## Finding the origin

Working it out in the coordinator would make it searchable, but means reading every span's status at the storm's full rate. The
page instead opens five recent traces of each kind and finds the deepest failure in each. That is a sample, and the page says so
("in 4 of 5 sampled"). In a burst of 15,034 failures the demo read as three lines, each pointing to the service that was really at
fault.

"Deepest" counts failed ancestors and not depth, so that an error which a caller handled loses to the chain that failed the
request. Two wrong answers showed up only in screenshots of a cluster with a killed host:

- The page blamed the dead host for a failure that lay beyond it. The spans behind it had lost their parent and formed a tree of
  their own, so the chain of failures ended at the gap. They now hang under the gap when only its call was open at the time. That
  relies on clocks, so the row is marked "parent absent".
- For a process that died, it blamed a handled cache error, the only failed span in the trace. A crash now outranks spans.

## A million spans

A canvas would draw fastest, but loses text, links and screen readers. Rows are elements, made only for the part in view, over flat
typed arrays built without recursion. A million rows are 26 million pixels, more than some browsers allow an element, so the scroll
range is capped at 8 million and scaled.

On a real stored trace of a million spans, in three loads: first rows after 0.30 to 0.49 s, all spans after 4.5 to 5.1 s, a redraw
in 4.7 to 6.2 ms, and about 290 MiB of heap (headless Chromium, on a heavily shared machine). The cost is that the whole outline
goes to the browser, which stops at four million spans. Building the tree on the server would lift that, but would put a
million-span job on a store node during the incident.

## The plot in a storm

At 75,000 traces a second the newest 400 cover 5 ms. The plot takes 25 traces from each of 24 slices of the range, and slices again
where they are mostly empty. It shows when a storm began and how long its requests take, but not its density: the counts above it
do that.

There is no framework and no build step, so `cargo install` needs no Node.js and the content security policy can forbid every way
of turning text into markup.
