# Python work through `SimpleQueue`, gevent's queues or `subprocess` was related to nothing

**Found by** a review of the documented limits.

**How it showed.** Such work began a trace of its own, and its request was `complete` with no link to it.

**Cause.** Those queues are written in C and cannot be patched, and nothing told a new program of its starter.

**Fix.** Subclasses take the place of those classes, and relate a job to its request as `queue.Queue` does. That also covers a `ThreadPoolExecutor` with no `threading` instrumentation. `Popen` names the current span in `BACKTRAIL_STARTER`, which the child's plug-in reads.
The child's environment comes from the process's own, since `os.environ` lacks what C code has set. A first try read gevent's list of blocked putters, which its compiled classes hide.

**Test.** `test_a_job_from_a_queue_that_is_written_in_c_is_related_to_its_request` and `test_a_program_that_a_request_runs_is_related_to_it` failed without the fix.

**Cost.** Each `put` and `get` of those queues runs some Python.

**What is left.** A class that was imported by name before `install` is the stock one. A program in another language does not read the variable.

**A regression,** which a tester of the fix found. The copied environment lacked what a `preexec_fn` set. Such a child now inherits as before, and so is not related to its request: `test_a_program_gets_the_variables_that_its_preexec_fn_sets`.
