# A ruling changes no class

**The problem.** A class was derived from a revision's gaps, and a ruling adds gaps but writes no row of the index. So a read said `undecided` where searches and kinds said `cleared`, for good.

| Option | Why not |
| --- | --- |
| Teach searches to apply rulings to the class | Each such row needs a read, and the kinds would stay wrong. |
| Take every class from the seal's own gaps | Rulings are applied at each read, so revisions that 0.8.0 has served would change. |
| Let no ruling name a trace with `entry_lost` | A ruling on an earlier seal reaches the later ones too. |
| **A new change, `Doubt`, that leaves the class alone** | Chosen. `Add` keeps its meaning for the data that has it. |

`Evidence` now keeps the gaps that decide its class, and every reader takes the class, the cause and the kind from there. A lift could clear a trace, so no seal with an `entry_lost` trigger is lifted. It is judged again instead.

**What is left.** Rulings that were written before the cluster's version was raised to 13 still change the class of a read and not that of a search. They expire with their traces.
