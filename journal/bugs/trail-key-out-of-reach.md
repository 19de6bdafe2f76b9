# Some processes could not get the trail key, so their inner failures fired

**Found by** a tester of the clients.

**How it showed.** Ten of ten requests that survived an inner error were stored. The Rust service owned the rings' folder, and the agent ran as root. The same happened to plug-ins without
the folder, once the folder had been removed.

**Cause.** The key's file was root's alone. The agent's introduction read the key from that file.

**Fix.** A root agent gives the file to the folder's owner. The introduction takes the key from memory.

**Tests.** `the_folders_owner_can_read_the_key`, and the introduction in `crates/otlp/tests/intake/protocol.rs`.
