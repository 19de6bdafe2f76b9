# An `init` that failed emptied a settings file

**Found by** a tester of the operator's tools.

**How it showed.** `init` met a full disk. Run again, it succeeded, and the agents' `rules` setting was gone, and their redaction with it.

**Cause.** Each file was truncated and then written, and an empty file is valid settings.

**Fix.** Every file of `init` is written beside its place and renamed, keys and certificates too.

**Test.** `an_init_that_cannot_write_leaves_the_settings_as_they_were`, which failed without the fix.

**A regression.** A tester of the fix ran `init` again as root, and the new files were root's, so a service user could not read them. They now take the old file's owner and mode: `init_keeps_the_owner_and_mode_of_a_file_that_it_replaces`.

**Cost.** A settings file that was a symbolic link becomes a plain file.
