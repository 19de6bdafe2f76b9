# The inventory kept a byte order mark

**Found by** the tester of the operator's tools. A list of hosts that was saved as Notepad can save it made every trace `unverified`, for a host whose name printed like a healthy one's. When the true first host fell silent, the same list removed it. Comments became hosts too.

**Cause.** The command trimmed only white space, and the API took any trimmed text for a name.

**Fix.** The command skips the mark and comments, takes any line ending, and names the first line that is no host's name. The API refuses spaces and invisible letters. It does not insist on the form of `--name`, since an agent may have its name from the kernel.

**Test.** `a_list_of_hosts_reads_the_same_however_it_was_saved`.
