# A Helm chart

The bare manifests had three disks of 500 GiB. The default triggers flag 1.1% of 1.5 million requests a second, and a trace then took 20 kB, so those disks held about 70 minutes of a 72 h retention.
They also let every pod send OTLP, and only preferred to spread over zones.

| Question | Options | Chosen |
| --- | --- | --- |
| Disks | A fixed size; the sizing formula in the template | The formula. A user knows a rate and a retention, and a StatefulSet's claim cannot be changed later. |
| Who may send OTLP | All pods; none; labelled namespaces; no default | No default. With all, any pod can forge spans. With the others, a stock SDK that is shut out never exports, so nothing shows that its spans are missing. The install fails until the user chooses. |
| Zones | Preferred; required | Required, with one switch for nodes that have no label. A zone's coordinators then wait for their zone to return. |
| Names | Helm's usual prefix; the former names | The former names. Certificates and peers' addresses hold them, and Helm can take over the old objects. That was tried by hand with 0.5.0's manifests. |

`deploy/helm/check` runs etcd, the API server, the controllers and the scheduler on loopback, with 28 nodes that are only objects. One zone has room for every pod, and the scheduler still places 4, 4 and 4 store nodes. It took 12 s.
It is not part of `.ci/run`, which would otherwise need a conda installer on every machine. No kubelet or network plug-in ran, so the hook, the probes and the policies' effect are untried.
