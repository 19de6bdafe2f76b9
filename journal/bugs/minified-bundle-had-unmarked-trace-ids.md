# A minified Node bundle made unmarked trace IDs

**Found by** a tester of the fixes.

**How it showed.** Its traces passed for ones from outside the fleet, for which a lost caller is noticed less surely.

**Cause.** The plug-in leaves an application's own ID generator alone, and knew the SDK's by its class's name, which a bundler changes.

**Fix.** It also knows it by its code, in the parts that no bundler renames. Calling the generator to see whether it is random would use up an application's own IDs.

**Test.** `the trace IDs of the SDK's generator are marked though a bundler has renamed it` in `plugins/node/test/visits.test.js`.
