# A survivor that stopped just after an abandon waited for an operator

**Found by** `what_an_abandon_may_have_lost_is_not_called_unknown`, which hung in about one run of ten on a busy machine once reads had become quicker.

**Cause.** At its next start a survivor needs a coordinator to [vouch](../a-rollback-that-nobody-declares.md) for it. None does if it knows a newer layout, or has never seen a leader. Both can hold for half a second after an abandon.

**Fix.** A survivor that is told to stop first commits the abandon, and waits up to 4 s for a coordinator to vouch. Committing alone left 2 hangs in 84 runs, and waiting only if a coordinator had called left 3 in 300. There were then none in 400.

**What is left.** A survivor that is killed in that moment still waits, and so does one whose coordinators all restart with it. Its folder and its `--peers` are then those of a node that was rolled back after the others had joined it again,
and going on would lose their traces. A receipt cannot tell the two apart, since a lone node has no witness. The README lists it.
