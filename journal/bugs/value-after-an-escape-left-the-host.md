# A redacted value that followed an escape left the host

**Found by** a tester who read the fixes to redaction.

**How it showed.** Another span of the trace repeated a hidden value as `q=card%204111222233334444` or `next=%2Fusers%2Fadalovelace`, and it was read back in the clear.

**Cause.** Another span's value is hidden only as whole words. The escape's last hex digit passed for part of the word.

**Fix.** The place after a percent escape, or after `\n`, `\r` or `\t`, is a word's boundary.

**Test.** `a_value_that_follows_an_escape_is_a_word_of_its_own`, which failed without the fix.

**Cost.** A value is also hidden where the escape stood for a letter of the same word.

**Not tried.** The tester once saw a value pass that was escaped twice, and one with both a bare `%` and an escape in its text.
