# Shares of a few traces were given as shares of all

**Found by** a tester of the API's answers. `search --distinctive` gave one country 100% of "All 200 traces", when 20 had it.

**Cause.** Traces whose operation has no usual request are not compared. The API said so in `compared`, which neither the command nor the page read. The command also ignored `distinct`, so `--by` dropped values past `--limit` without a word.

**Fix.** Both say how many traces were compared, how many values are left out, and how many causes are approximate.

**Test.** `shares_of_only_some_traces_say_of_how_many`, `a_count_tells_of_the_values_past_its_limit_and_of_approximate_causes`, and `breakdown.test.js`.
