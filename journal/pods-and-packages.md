# Pods' names, and packages

**Problem.** A new user found that spans had no pod, namespace or deployment, and that nothing installed without Rust.

## Who names a span's pod

| Option | Why, or why not |
| --- | --- |
| Each application sets `OTEL_RESOURCE_ATTRIBUTES` | It was the manual's advice. It changes 400 manifests. |
| An admission policy adds those variables | Kubernetes 1.34 has such policies off by default, and a webhook would stand in the way of every pod's start. |
| The agent reads the kubelet's log folders | It needs no right in the API. But those names have no address, and many SDKs send no `host.name`. |
| **The agent watches its node's pods** | Chosen. It is one watch for each node, from the API server's cache. The price is the right to watch all pods, so a value turns it off. |

The names are added as the spans arrive. At collection the pod may be gone, and a span whose resource changed between two revisions would be stored twice. That can still happen to a batch that an exporter sends both before and after the agent has learnt of its pod.

An address names a pod only for an SDK that exports straight to the agent, since a Collector's own pod would otherwise be blamed. A process that writes to a ring has no address, so it needs its `host.name`.

The cause's pod is looked up when a trace is read, as its dependency is. Digests and packs therefore keep their formats. Searches and kinds do not list it, since they would have to read each trace.

## Packages

- **The image is assembled from the build machine's files.** No container engine runs in CI, so a Dockerfile could never be checked there. The image has no package database for scanners, so the Dockerfile stays for those who need one.
- **The Go module gets its path when it is packaged.** Go fetches only paths that begin with a domain, and the project has none. `.internal` is reserved, so nobody can take that name. `GO_MODULE` sets another.
- **The check asks for a `complete` trace.** A plug-in that fell back to the stock SDK would still store a trace, but never that one. The check took 52 s and 116 s of CPU on a busy machine, and runs beside the tests.
