# In a second interpreter the Python plug-in broke the application's tracing

**Found by** a tester of the native modules.

**How it showed.** In uWSGI's second mounted application no span was current, and traces were `complete` without their callee.

**Cause.** The native module keeps OpenTelemetry's objects in a static, so every interpreter used the first one's context variable. PyO3 did not refuse the second import.

**Fix.** The first interpreter that imports the plug-in claims the module. Any other warns and keeps its stock SDK, so its failures fire and its traces are `unverified`.

**Test.** `test_a_second_interpreter_keeps_its_stock_sdk` failed without the fix.

**Rejected on paper.** A table of those objects for each interpreter is easy. But PyO3's classes are statics too, and CPython does not support sharing a class between interpreters.

**A regression.** The first fix imported most of the plug-in only in `install`. An older find showed that this broke a process which drops its privileges between the two:
`test_install_works_in_a_process_that_can_no_longer_read_the_plug_ins_files`.
