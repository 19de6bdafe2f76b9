# Go's overlay dropped undeclared trailers, and kept connections that `MaxBytesReader` closes

**Found by** a tester of the clients, as a lead.

**Cause.** The boundary gave the handler a copy of the request, and the server writes undeclared trailers into the original. `MaxBytesReader` asks its writer for a private method, which no wrapper can have.

**Fix.** The boundary sets the context of the server's own request. The overlay makes `MaxBytesReader` take the plug-in's writer off. A method on the writer was tried first, and a test refused it: the writer has exactly the server's methods.

**Test.** `TestTheOverlayChangesNoRequestAndNoResponse`.
