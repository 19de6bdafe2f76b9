# The manual's Go build silently lacked its overlay, and failed on Go 1.27

**Found by** a tester who read Go's own documents.

| How it showed | Cause | Fix |
| --- | --- | --- |
| With a `vendor` folder or `GOARCH`, the build succeeded and its host was `unverified`. | `go run` could not start the tool, and an empty `-overlay` builds without one. | An import under a tag that no build has gets the tool vendored. The command builds it for this machine, and gives a missing file if it fails. |
| On Go 1.27 the tool failed. | HTTP/2 has left `h2_bundle.go` for a package, and its names have lost their prefix. | The same patches apply there without the prefix. |

The plug-in's tests on Go 1.27.3 then showed one more bug. Without the overlay, a client that left an HTTP/2 response passed for the server's cut, since the contexts are nested otherwise. The plug-in now asks the stream's own context.

**Tests.** `plugins/go/overlay/main_test.go`. CI has only Go 1.26, so it checks the patches on a copy that is laid out as 1.27 is. Both builds' tests were run on 1.27.3 by hand.
