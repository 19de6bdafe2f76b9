# A baseline of healthy requests held failed ones

**Found by** a tester of the answers.

**How it showed.** A baseline of a healthy callee took 20 requests that were waiting for a timeout at the gateway. Under an `[[ignore]]` for the gateway's failures, they were stored for good with the class `baseline`.

**Cause.** Each host judged only its own span and its own pins.

**Fix.** A second question puts the candidates to every host. One is kept only if a host has seen an entry of it end well, and none has it failed, flagged or running. Objections alone would not do, since the entry's host may be the one that is silent.
A standing rule fires before the outcome is known, so the seal also looks: if an entry has failed, the baseline's note gets an error, and the class is `sampled`.

**Rejected.** Refusing such a trace at its seal would release pins that an error's trigger may be about to need.

**Cost.** A second round to all hosts, of up to 16 kB each, and up to 2 s more beside a silent host. While any host or coordinator runs 0.6.0, only objections count.

**Test.** `a_baseline_takes_only_requests_whose_entry_has_ended_well_and_to_which_no_host_objects`, `a_host_vouches_only_for_requests_that_have_entered_it_and_ended_well` and `a_failed_request_for_which_only_a_baseline_fired_is_not_stored_as_a_baseline`.
