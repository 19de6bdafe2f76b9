# A removed `search/` folder never came back

Found by a tester of the API, who removed it while the node ran. A minute later search found 18 of 72 traces.

The folder was made only when a shard was first loaded, so every later write failed. Each segment's write now makes it. A scan that
meets an unreadable segment also forgets all those whose files are gone, since it gives up after three rebuilds, and expiry accepts a
file that is already gone.

**Test.** `the_index_survives_restarts_damage_and_retention`, which now removes the folder too.
