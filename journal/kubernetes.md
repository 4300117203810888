# Running under Kubernetes

## Founding by a Job
Members whose volumes are all lost look like new ones. A Job that ran again would found an empty cluster, with no record of any takedown. So the manual used to say "never from a Job".

| option | fault |
|---|---|
| A `post-install` hook | `helm install --wait` runs it only once the members are ready, which they never are before it. |
| A plain Job in every release | It runs again whenever somebody rebuilds the namespace from their manifests. |
| **A plain Job, only at an install with `found=true`, whose Secret is then deleted** | It takes one more command. |

## What was awkward in wick
| found | change |
|---|---|
| A pod knows its name, but not its node's id, and the image has no shell to work it out. | `--id` defaults to the only node of a machine's file. |
| The only probe needed a majority. | `/livez` |
| Commands with `--cluster` dial the peer address that a node gives, which is out of reach from outside. | After a request to loopback, they try the peer port there first. The other choice was a pod that keeps the cluster's secret. |

At first all members mounted the whole of one Secret, since a mount by `subPathExpr` never sees an update, and a rotation of the secret waits for one. But each could then read the others' keys, so a removal locked nobody out. Now each mounts its own file, and a rotation takes a restart of the pods, which is safe at any point of it. A StatefulSet can't name a Secret for each pod.

The test runs the real API server, controllers and scheduler, and a stand-in for the kubelet that starts each pod's command as a process. It takes its commands from the manual's page, and so found that the page misread `wick version`, which prints two lines.

## One encode must not cost the container
An encoder was limited to 12 GB, and marked as the kernel's first victim. But Kubernetes has the kernel kill every process of the container.

A lower limit for each process does not bound their sum. A control group for the encoders needs rights that a pod lacks. So the node adds up its own and its children's memory, and kills one at seven eighths of the limit. It measures more often as the limit comes near, down to every 5 ms.

No real control group was tried. The limit was put into a test build, and another process sampled memory every 4 ms. Two nodes of four slots imported a 4K HEVC source and a 1080p one:

| limit | the larger node's peak | outcome |
|---|---|---|
| 1,536 MiB, without the guard | 1,061 MiB | Both were imported, and gave segments. |
| 1,536 MiB | 1,043 MiB | The same, and nothing was killed. |
| 700 MiB | 621 MiB | Both nodes lived. The import stopped, and named the source and the limit. |

The last run showed that probes are outside the encodes' budget, and were killed in turn. A killed probe is now repeated alone.
