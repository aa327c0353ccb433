# Kubernetes without a square

## The problem

A trial found no chart, image or labels, and a bare ClusterIP as a culprit. The usual answer is an informer on every agent for all pods and Services. With 2,400 agents each change of a pod is then sent 2,400 times,
and there are as many more changes as there are machines.

## Who asks what

| Fact | Options | Chosen |
| --- | --- | --- |
| A pod's version and team | The kubelet's `/pods` needs `nodes/proxy`, which also allows `exec`. The runtime's socket is root on the machine | A watch with `spec.nodeName`, from version 0, which the server's cache answers from an index |
| A peer's pod | Watch all pods | Not needed: the peer's own agent labels its span, and the join is exact |
| A ClusterIP's Service | Every agent watches Services: the square again. A look-up by `spec.clusterIP` scans all Services each time. Reading kube-proxy's rules differs for each of its modes | The leader watches, and writes the changes to the catalog |

The name stands in as the least likely listener at that address, so a workload that was seen to answer there still wins, and blame, the map, search and the counters needed no change.

The client is about 200 lines on `reqwest`. `kube` with its generated types would have added more to every build than all else here, for three kinds of object and six fields.

## Credentials and founding

Helm can make certificates in a template, but then the format of the files would be written twice, and `helm template` would draw new ones each time. A hook runs `reqpath init` itself, which keeps its folder in Secrets.

Founding cannot be a hook: `helm install --wait` runs those only once the pods are ready, and they are ready only once founded. It is a plain Job, rendered only at installation.

## Not solved

- The test cluster has one machine, one zone and no effective `CAP_BPF`. The chart's probes, its spread over zones and its disruption budget are accepted by a real API server, and not exercised.
- The Dockerfile's build has not run, for want of a registry. The check's image has the files that the same script gives it.
- A node's machine gets [all nodes' keys](bugs/A74-pods-mount-all-keys.md). Changing credentials needs a pod that the chart does not make.
- A trace names a ClusterIP by the Service that has it now.
