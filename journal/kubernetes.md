# The image and the StatefulSet

| Decision | Rejected | Reason |
|---|---|---|
| `cluster init` by `kubectl exec` | A Job | Applied again after the loss of all volumes, it would create an empty cluster unasked |
| `--host` is the pod's name, with required anti-affinity | The machine's name | A pod moves, and a node's host cannot change |
| Readiness is `/readyz`, with `minReadySeconds` | Readiness is `healthy` | One failed node would make all pods unready. The price: a rollout can stop a node while the last one still catches up |
| An empty base image | A distribution | The binary is static, and a `chroot` then reproduces the image |

No container engine was available. `scripts/check-deployment.sh` runs the Dockerfile's `RUN` lines, and then the pod's arguments, environment and probes, as its user in a read-only root
and its own network namespace. It restarts each pod and empties one volume. The manifest also passed an API server of Kubernetes 1.34 with the restricted policy.
BuildKit's parser and its instruction checks accept the Dockerfile. Not run: hadolint, kubeconform, kube-linter, the base image, `COPY`, scheduling, cluster DNS, volume provisioning, seccomp, cgroup limits and evictions.
