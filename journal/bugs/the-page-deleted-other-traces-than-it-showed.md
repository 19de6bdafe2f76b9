# The page deleted other traces than it showed

**Found by** a tester, in a browser. "Delete all matches" gave no count, named a cause by its hash, ignored a filter that was typed and not searched, and took traces that came after Live was turned off. It left settling traces. A trace that had expired or been deleted still offered Keep, and a change without a quorum gave a raw error.

**Cause.** The button built its search anew from the address and the present time.

**Fix.** The button uses the range up to the newest listed trace, and refuses while the form is edited. It lists all matches first, to count them, which costs one more search. It deletes stored ones by the search, so that the store's guard applies, and settling ones by ID. Deleting all by ID would be exact, but takes a commit for each trace and passes the guard by. So a match that began in the range and is stored while the question is open is deleted uncounted.

**Test.** `lifetime.test.js`.
