# A page test opened a baseline's cause

**How it showed.** "Two clicks name the slow instance's host" failed once on a busy machine, with no detail. It then failed in 1 of 9 runs, with three clusters and two busy loops on two cores.

**Cause.** The fault was the test's. It took the first kind with 30 traces whose cause was `routing SELECT lanes`, in any class. The test before it stores 200 healthy requests, and each has a longest wait.
On a calm machine about 10 of them wait longest for that query, and on a busy one 14 to 34 did. The page rightly leaves out that kind, so the click never found it.

**Fix.** The test asks for the incident's own traces, by their class and duration. The tests' reporter now prints each failure last.
