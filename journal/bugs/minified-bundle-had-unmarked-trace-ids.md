# A minified Node bundle made unmarked trace IDs

**Found by** a tester of the fixes.

**How it showed.** Its traces passed for ones from outside the fleet, for which a lost caller is noticed less surely.

**Cause.** The plug-in leaves an application's own ID generator alone, and knew the SDK's by its class's name, which a bundler changes.

**Fix.** It compares the class with that of a provider which has no options. Calling the generator to see whether it is random would use up an application's own IDs.

**Wrong guess.** Knowing it by its code worked for SDK 2.x, and failed in a real bundle of 3.x.

**Test.** `the trace IDs of the SDK's generator are marked though a bundler has renamed it` in `plugins/node/test/visits.test.js`.
