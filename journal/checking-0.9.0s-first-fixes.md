# Checking the first fixes of 0.9.0

About 95 bugs of 0.8.0 had scripts. Three testers who were new to it found 36 more in 40 minutes, while the others were being fixed. Four further testers then had about 25 minutes each with the fixes, on real processes.

## What the fixes broke

| Part | Finds | Caused by the fixes | Left open |
| --- | --- | --- | --- |
| Redaction and stock SDKs | 8 | 6 | I15 |
| Plug-ins and the Rust SDK | 6 | 5 | G13, G14, L6 |
| Overload, rosters and `entry_lost` | 5 | 3 | I8 |
| The bucket and the store | 7 | Most, in whole or in part | H9, W24 |

Each of those fixes had a test that failed without it, and had passed the script of its bug. **What they lacked was the ordinary case:** a request with a `Bearer` header and a stack trace, a 304, a dispatcher, an orderly restart. A fix that hides more, fires more or doubts more needs a test of a healthy program, where it must change nothing.

**No tester has tried the second round of fixes.** Their authors reran most of the scripts. The bucket's four were not rerun, and their tests were not seen to fail.

## What held

- A loaded cluster with a bucket rolled from 0.8.0, on a folder and on S3. Its backups from before, during and after the roll were restored.
- A history with lost zones had no breach. Two others had untrue reasons in true gaps, which nobody traced.
- 2,875 random TraceQL queries agreed with a tester's own evaluator.

## The checks

CI fails on lateness again, in the upgrade too, and runs both histories last with release builds. Both passed on a quiet machine. One run on four crowded cores had one trace at 12.2 s, beside a killed coordinator and reads of 4 s, and its cause is not known.

The judges reject `late` for a host that has long been dead, and Go's tests run in both builds. The other checks that 0.8.0 loosened are not restored yet, among them the bounds on holds, and the `pressure-*` scenarios in CI.

Non-authors read the changed tests, and called three weaker. The lab's check of stock fleets could not fail at CI's size, and the trial restore's test no longer showed a sweep. Both were tightened, and nobody has read them since. The test of a held trigger that dies with its host now checks the store's count alone.

## What it cost to work so

Eight sets of builds on 32 cores kept the load near 100, and a release build took eight minutes. Fixes then landed in large batches, and the first full CI took 40 minutes. Two of the lab's scenarios failed in it, with threads that waited 1.3 s for a core.

## Not done

- Nothing ran at full size, and no storm was timed against 0.8.0. Only the [agent's cost of redaction](bugs/an-exception-repeated-a-hidden-value.md) was measured.
- The scripts of earlier releases' bugs were run only near each change.
- The known issues with "None yet" have no test.
- Code that serves only nodes of 0.7.0 remains, apart from that for the fleet's rules.
