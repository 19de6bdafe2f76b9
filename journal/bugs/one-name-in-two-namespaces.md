# One name in two namespaces was one service

Two teams each ran a service `api`, in their own `service.namespace`. One had a p99 of 12 ms and the other of 1.2 s. They shared a threshold, so 0 of 10 requests of
500 ms to the quick one were stored. They also shared kinds of failure, and a route for one cleared the other's hosts.

A source's service is now `namespace/name`, made where the source is made, so everything that compares services tells them apart. Adding the namespace only to the
thresholds' key would have left kinds, routes and Jaeger's lists wrong. Renaming only when two services collide would change a stored name as another team deploys.

Many users set one namespace for everything, so the bare name must keep working. Rules match it, and the index has both names. A route is a promise that can make a trace
`complete`, so a bare one holds only while a single service has that name. The cost is that a `service.name` with a slash in it also answers to its last part.
