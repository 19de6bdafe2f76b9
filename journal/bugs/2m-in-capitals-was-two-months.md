# `2M` was two months

**Found by** a tester. A rule with `2M` never fired, and `--since 2M` reached back two months, though `2H` was refused.

**Cause.** `humantime` reads `M` as months.

**Fix.** The one parser of durations refuses `M`, and names both spellings. A setting or a rule that has it must be changed before the upgrade.

**Test.** `a_capital_m_is_refused_with_both_of_its_meanings`.
