# A pin's phases

The agent's `Pin` had 40 fields. What it did next followed from the order of the branches in `review`, and `release` had 134 lines.

**A stored enum of phases does not fit.** A pin's reasons overlap: a trigger can be pending while one coordinator collects the trace, another holds it, and late work arrives. Each variant would have carried most of the others' fields,
and every change of a link would have had to move every pin. So the phase is derived: it is the first reason that holds, in one `match`. One enum names the six timers, and one function says when each ends.
The fields are grouped by who changes them, and debug builds check a pin's invariants at each review, so the simulator's tests do too.

**The five-way guess was one question:** has any collection but the refused one had this trace? A remembered ending answers it. Otherwise there are three signs, each now a named boolean.

The rewrite is meant to change no behaviour and gains no speed. The agent's tests passed with two field paths changed.
