# A flipped bit in an index could abort the node

**How it showed.** Under a cap of 12 GiB on the process, `a_flipped_bit_in_any_file_gives_an_error_or_the_right_answer` aborted on a request for 43 GB. With no cap it had always passed, on a machine that grants so much.

**Cause.** Each of `lsm-tree`'s tables ends in a list of its sections. The library reserves room for as many as the list's count says, and checks the list's checksum afterwards. A machine that refuses the memory would so abort the node at every start, and the index would never be rebuilt.

**Fix.** `Index::open` checks that checksum first, as it does the manifest's. It reads the last 4 KiB of each table.
