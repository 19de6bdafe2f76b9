apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: backtrail
resources: [agent.yaml, coordinator.yaml, store.yaml]
images:
  - name: backtrail
    newTag: 0.6.0
