"""Holds a history to the promises. It knows the plan, the faults and the answers, and none of the product's logic."""

from checks.judge import deadlines, gaps, ledger, missing, outcomes, rates, reads, revisions, search, spans, views
from checks.judge.facts import Facts, Finding


def judge(facts: Facts) -> list[Finding]:
    findings = [Finding(f"node {mishap.what}", "", mishap.node, mishap.at, mishap.at) for mishap in facts.mishaps]
    for case in facts.cases.values():
        for rules in (spans, missing, gaps, revisions, reads, deadlines, outcomes):
            findings += rules.check(facts, case)
    findings += [*outcomes.check_favour(facts), *deadlines.check_p99(facts)]
    return [*findings, *ledger.check(facts), *search.check(facts), *views.check(facts), *rates.check(facts)]
