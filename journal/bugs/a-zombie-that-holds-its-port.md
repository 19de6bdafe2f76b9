# A zombie that holds its port

A backup test once failed on a port that was in use. The test of a whole cluster kills the store nodes, waits until each is a zombie, and starts them again in emptied folders.

A process is a zombie once its first thread has ended. Its sockets close with its last thread, which may be waiting for the disk.
In 12 kills of a store node, the port was still taken all 12 times when the state first read `Z`, and never once one thread was left. The tests now wait for that. The original failure was not repeated.
