# The chart's store could not grow

**Found by** the tester of keys and deployment. `helm upgrade` with one more store node failed, though that is the manual's cure for a filling disk.

**Cause.** The disks' size was reckoned from `replicas`, the rate and the retention, and Kubernetes lets no StatefulSet's `volumeClaimTemplates` change. So a new retention failed too.

**Fix.** The chart looks up the installed StatefulSet, and keeps its size and class. Taking `replicas` out of the formula would have left the other two inputs. The other fields that cannot change, the selectors, `serviceName` and `podManagementPolicy`, depend on no value.

**Cost.** `helm template` can look nothing up, so whoever applies its output must set `store.disk`.

**Test.** `deploy/helm/check` grows the store and changes its retention.
