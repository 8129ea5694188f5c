# A cluster of six nodes in three or more zones. docs/containers.md has the steps, and first-node.yaml comes first.
apiVersion: v1
kind: Service
metadata:
  name: meridian
spec:
  # Each pod's DNS name. The nodes must find each other before they are ready.
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: meridian}
  ports:
    - {name: client, port: 7400}
    - {name: peer, port: 7401}
---
apiVersion: v1
kind: Service
metadata:
  name: meridian-client
spec:
  # One address for clients, which leads only to ready nodes.
  selector: {app.kubernetes.io/name: meridian}
  ports:
    - {name: client, port: 7400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: meridian
spec:
  # Any two nodes may share a shard. A pod counts as available only once its replicas vote again.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: meridian}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: meridian
spec:
  serviceName: meridian
  replicas: 6
  # No node of a new cluster is ready before the others run.
  podManagementPolicy: Parallel
  # With that policy a rolling update would stop a pod while one with a lower ordinal is down, whatever the disruption budget is.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app.kubernetes.io/name: meridian}
  template:
    metadata:
      labels: {app.kubernetes.io/name: meridian}
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 30
      securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, fsGroupChangePolicy: OnRootMismatch}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: meridian}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: meridian}
      containers:
        - name: meridian
          image: meridian
          args:
            - node
            - --data-dir=node
            - --listen=:7400
            - --advertise=$(POD).meridian.$(NAMESPACE).svc:7400
            # The volume, and so the node, may move to another host of its zone.
            - --machine=$(POD)
            - --rack=$(ZONE)
            - --join=meridian-0.meridian:7400,meridian-1.meridian:7400,meridian-2.meridian:7400
            - --memory-limit=16GiB
            - --log-format=json
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            # Kubernetes copies this label from the host to the pod since 1.35.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: MERIDIAN_JOIN_TOKEN
              valueFrom: {secretKeyRef: {name: meridian-join, key: join-token}}
          ports:
            - {name: client, containerPort: 7400}
            - {name: peer, containerPort: 7401}
          # There is no liveness probe: /healthz also fails during a partition, which a restart does not repair.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: client, path: /healthz}
            periodSeconds: 1
            timeoutSeconds: 2
          # A CPU limit would stop the node for a part of each 100 ms.
          resources:
            requests: {cpu: 8, memory: 32Gi}
            limits: {memory: 32Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/meridian}
            - {name: position, mountPath: /dev/shm}
      volumes:
        - name: position
          hostPath: {path: /dev/shm, type: Directory}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 1Ti}
