# Puts the identity from `meridian init` on the volume of the pod meridian-0. Apply it once, before meridian.yaml.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-meridian-0
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 1Ti}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: meridian-first-node
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532}
      containers:
        - name: copy
          image: busybox:1.37
          # mkdir fails on a volume that already has a node.
          command: [sh, -c, "mkdir -m 700 /data/node && cp /secret/identity /data/node/identity && chmod 600 /data/node/identity && sync"]
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: identity, mountPath: /secret, readOnly: true}
      volumes:
        - name: data
          persistentVolumeClaim: {claimName: data-meridian-0}
        - name: identity
          secret: {secretName: meridian-identity}
