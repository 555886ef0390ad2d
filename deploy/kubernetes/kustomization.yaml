# `kubectl apply -k deploy/kubernetes`, once the secrets of deploy/README.md exist.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: ballpark
resources: [catalog.yaml, coordinator.yaml, worker.yaml]
images:
  - {name: ballpark, newName: ballpark, newTag: latest}  # where you pushed deploy/Dockerfile's image
