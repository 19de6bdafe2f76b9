# A new pod got the names of an old one

**Found by** a tester. A pod that reused an address was named as the deleted pod, before the kubelet had reported the address or while the watch failed.

**Cause.** An address was preferred to the resource's own `host.name`, even if its pod was gone. A failed watch cast no doubt.

**Fix.** A failed watch puts all pods in doubt. A pod in doubt is taken by its address only if the resource names no other host. So a pod whose `host.name` is not its own lacks its names meanwhile. A resource with no name at all is still taken for the old pod, since refusing it would unname every such pod's last spans.

**Test.** `a_pod_that_may_be_gone_does_not_name_a_sender_with_another_name`.
