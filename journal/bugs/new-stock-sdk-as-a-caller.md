# A request that entered at a new stock SDK was `complete` without it

**Found by** reading, while fixing [the same for a callee](first-request-through-a-stock-sdk.md). Until its first export the SDK's span looks like a parent from outside.

**Cause.** Only a reply with no trail made the seal wait for a first export. That wait had five more faults, of which a tester of the core found the last two:

- It ended 5.4 s after the trigger, however late the reply had come, and the trace was `complete` all the same.
- A missing hop was not waited for if some other host was in doubt (harsh seed 1358).
- A mirror's visit stood for the replier, although a visit with a trail puts one in its reply (slow seed 50000143).
- Any later revision dropped the gap of a seal that had not waited, at once.
- Nothing else ever closed that gap. A host that came back got it for each trace, since its replayed rounds passed for a storm and its old records for new.

**Fix.** A missing parent with no mark is waited for too. The wait is an obligation now: the search must reach five sixths of `--export-delay` past the reply, or past the end of the callee. A seal that comes sooner has
a gap that says so, and the trace is judged again 7 s later, in the room that no other trace wants. A later revision owes the same wait if its base had that gap or was partial.

**What the fix broke.** The wait gave way at 250 traces a second from one host. A tester of the fix found that too many for a small pool, which refused errors, and needlessly few for a large one.
A host now says in each answer whether half its room for pins is taken, and a coordinator also stops waiting once a quarter of its memory is in use.

The same tester found that a later revision did not wait for a new caller whose callee's host already had a stored part. It now goes by the visit.

**Tests.** `exports.rs`, among the coordinator's tests. The simulator's oracle owes such a caller, and accepts the gap only for a late reply or a lack of room, where 50 traces in a whole run had excused it.

**Cost.** A trace with a parent from outside is sealed after 5.4 s instead of 0.3 s. Its revision 1 is `unverified` if it ends over 0.8 s after its trigger, or there is no room to wait.
`--export-delay 0s` turns both off. Five older tests with an outside parent now run with that setting.

[Every trace waits](new-stock-sdk-that-nothing-points-to.md) now.
