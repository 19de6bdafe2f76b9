# A page that names the failing service

On-call starts from a symptom. Triggers fire where a request enters, so grouping by cause gives lines such as "gateway, upstream
failed": true, and useless. The first view has to say where the failure began.

## Finding the origin

Working it out in the coordinator would make it searchable, but means reading every span's status at the storm's full rate. Up to 0.3.0 the
page instead opened five recent traces of each kind and found the deepest failure in each. That was a sample, and the page said so
("in 4 of 5 sampled"). In a burst of 15,034 failures the demo read as three lines, each pointing to the service that was really at
fault.

"Deepest" counted failed ancestors and not depth, so that an error which a caller handled loses to the chain that failed the
request. Two wrong answers showed up only in screenshots of a cluster with a killed host:

- The page blamed the dead host for a failure that lay beyond it. The spans behind it had lost their parent and formed a tree of
  their own, so the chain of failures ended at the gap. They now hang under the gap when only its call was open at the time. That
  relies on clocks, so the row is marked "parent absent".
- For a process that died, it blamed a handled cache error, the only failed span in the trace. A crash then outranked spans.

The sample was the wrong design. It held only while each kind had one cause. After 3,000 failures in one service and 15 in another,
all flagged at the same gateway, the page showed one row of 3,015 that pointed to the second. No sample can split a count, so each trace's cause is now
[worked out once and stored](a-traces-cause.md), and the page has no rule of its own: it shows what the API counts.

Two choices remain the page's. Failures are listed before slow requests whatever their counts, because a healthy fleet has slow
requests in every operation and they would bury 15 failures. And the default range went from one hour to six, since an outage that
ended an hour ago fell off the first screen.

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

## Two outages and a trickle

The demo's services ran on a real cluster that was started five times in one folder, with the wall clock set back by `libfaketime` for the
first four. The client counted what it was answered: 3,000 failures with `addresses` killed, 120 an hour later with `depots` frozen, and 36
for a missing tariff table spread over 76 minutes. The first screen and `backtrail search --kinds` each gave those three rows, with those
counts and with the client's first and last second. That run is the first picture in the manual. Earlier tries of it found three
[wrong causes](a-traces-cause.md#a-timeout-leaves-no-error-on-its-call) that no written tree of spans had.
