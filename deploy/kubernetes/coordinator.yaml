apiVersion: v1
kind: Service
metadata: {name: coordinator}
spec:
  clusterIP: None
  # Nodes must find each other before any of them is ready.
  publishNotReadyAddresses: true
  selector: {app: coordinator}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: coordinator}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: coordinator}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: coordinator}
spec:
  serviceName: coordinator
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {app: coordinator}}
  template:
    metadata: {labels: {app: coordinator}}
    spec:
      enableServiceLinks: false
      terminationGracePeriodSeconds: 600  # it finishes its queries and loads first
      securityContext: {runAsNonRoot: true, fsGroup: 10001}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: coordinator}}
      containers:
        - name: coordinator
          image: ballpark
          args: [coordinator]
          env:
            - {name: BALLPARK_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: BALLPARK_LISTEN, value: "0.0.0.0:7701"}
            - {name: BALLPARK_ADVERTISE, value: "$(BALLPARK_NAME).coordinator:7701"}
            - {name: BALLPARK_CLIENTS, value: "0.0.0.0:7700"}
            - {name: BALLPARK_TLS_CERTIFICATE, value: /credentials/tls.crt}
            - {name: BALLPARK_TLS_KEY, value: /credentials/tls.key}
            - {name: BALLPARK_ETCD, value: "catalog-0.catalog:2379,catalog-1.catalog:2379,catalog-2.catalog:2379"}
          readinessProbe: {httpGet: {path: /readyz, port: 7700, scheme: HTTPS}}
          # For the service to stop sending clients here, before they would be refused.
          lifecycle: {preStop: {exec: {command: [sleep, "5"]}}}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
      volumes:
        - name: credentials
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: node}
              - secret: {name: tokens}
              - secret: {name: clients}
              - secret:
                  name: catalog
                  items:
                    - {key: authority.pem, path: catalog/authority.pem}
                    - {key: node.pem, path: catalog/node.pem}
                    - {key: node.key, path: catalog/node.key}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
---
# What clients connect to.
apiVersion: v1
kind: Service
metadata: {name: ballpark}
spec:
  selector: {app: coordinator}
  ports: [{port: 7700}]
