# K462: a static pod had no version or team

**Found by** an independent tester (a model), from the code.

**Cause.** A pod is found by the UID in its cgroup. A static pod's is the kubelet's own, and its mirror in the API server has another.

**Fix.** The mirror's annotation `kubernetes.io/config.mirror` holds the kubelet's. Going by the name was not taken: a StatefulSet's new pod would lend its version to the old one.

**Test.** `a_static_pod_has_the_labels_of_its_mirror`. It was not tried under a real kubelet.
