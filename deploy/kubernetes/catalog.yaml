apiVersion: v1
kind: Service
metadata: {name: catalog}
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: catalog}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: catalog}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: catalog}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: catalog}
spec:
  serviceName: catalog
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: catalog}}
  template:
    metadata: {labels: {app: catalog}}
    spec:
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: catalog}}
      containers:
        - name: catalog
          image: ballpark
          args: [catalog]
          env:
            - {name: BALLPARK_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: BALLPARK_LISTEN, value: 0.0.0.0}
            - name: BALLPARK_MEMBERS
              value: catalog-0=catalog-0.catalog:2379,catalog-1=catalog-1.catalog:2379,catalog-2=catalog-2.catalog:2379
          readinessProbe: {tcpSocket: {port: 2380}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          projected:
            defaultMode: 0440
            sources:
              - secret:
                  name: catalog
                  items:
                    - {key: authority.pem, path: catalog/authority.pem}
                    - {key: node.pem, path: catalog/node.pem}
                    - {key: node.key, path: catalog/node.key}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
