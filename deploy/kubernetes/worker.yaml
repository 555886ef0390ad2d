apiVersion: v1
kind: Service
metadata: {name: worker}
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: worker}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: worker}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: worker}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: worker}
spec:
  serviceName: worker
  replicas: 6
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: worker}}
  template:
    metadata: {labels: {app: worker}}
    spec:
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: worker}}
      containers:
        - name: worker
          image: ballpark
          args: [worker]
          env:
            - {name: BALLPARK_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: BALLPARK_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: BALLPARK_LISTEN, value: "0.0.0.0:7702"}
            - {name: BALLPARK_ADVERTISE, value: "$(BALLPARK_NAME).worker:7702"}
            - name: BALLPARK_JOIN
              value: coordinator-0.coordinator:7701,coordinator-1.coordinator:7701,coordinator-2.coordinator:7701
          readinessProbe: {tcpSocket: {port: 7702}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: node}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 500Gi}}}
