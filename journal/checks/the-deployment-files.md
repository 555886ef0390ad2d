# What was run of the deployment files

| | |
|---|---|
| `systemd/` | Run by `deploy/systemd/rehearse`, on three containers that boot Debian 12, with TLS. At `4ae2739`, restarting each of the nine units and killing a worker failed none of 137 queries, and the rows outlived a reboot of all three. Never run on separate machines, nor since founding took a step of its own. |
| `Dockerfile` | Its first stage was never run, nor was Docker. The second was built once by hand, with buildah, from an early binary made outside it and a debootstrapped root in place of the base image. |
| `kubernetes/` | At that time the manifests passed `kubernetes-validate --strict`, and their 12 pods were imitated by hand in network namespaces. Neither was repeated, and no script does it. |
