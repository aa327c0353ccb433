# K232: a crashed pod took its sidecar's version

**Found by** an independent tester (a model). [The reused process id](K234-a-launchers-name.md) has the same number.

**How it showed.** A pod's app was down for 30 s. Its spans got the sidecar's image tag as their version, and the verdict surely blamed that release.

**Cause.** A pod is named for its main process, and a sidecar is that when nothing else runs. The instance kept its name, but took that process's labels.

**Fix.** An instance stays the container, by name, that it was first found to be, and keeps all its labels while a well-known
sidecar stands in. Where only such a sidecar has been seen, the version is that of the pod's first container that is no
mesh's proxy. If that is the sidecar itself, there is none until all containers run.

**Tests.** `a_sidecar_that_stands_for_its_pod_does_not_give_it_a_version`, `an_instance_stays_the_container_that_it_first_was`.

**Left.** A native sidecar that is a service of its own has its app's version.
