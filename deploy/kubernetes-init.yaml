# Makes the cluster, once every node answers. Create this job once, by hand, and keep it out of anything that is applied again: on new pods
# with empty volumes it would make a new, empty cluster.
# So it is off by default: it is not in kubernetes/. There is no measured gain.
# See journal/bugs/146-an-init-over-unmounted-volumes.md.

apiVersion: batch/v1
kind: Job
metadata:
  name: init
  namespace: edkv
spec:
  ttlSecondsAfterFinished: 600
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: init
          image: edkv:0.2.0
          args: [init, --cluster=/etc/edkv/cluster.toml]
          env:
            - { name: EDKV_PASSWORD_FILE, value: /etc/secrets/admin-password }
            - { name: EDKV_TLS_CA, value: /etc/secrets/ca.pem }
          resources:
            requests: { cpu: 100m, memory: 256Mi }
            limits: { memory: 256Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: cluster-file, mountPath: /etc/edkv, readOnly: true }
            - { name: secrets, mountPath: /etc/secrets, readOnly: true }
      volumes:
        - name: cluster-file
          configMap: { name: cluster-file }
        - name: secrets
          secret: { secretName: shared, defaultMode: 0440 }
