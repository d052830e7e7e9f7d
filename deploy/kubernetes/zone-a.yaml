# The nodes of one zone. The zones' files differ only in the zone's name. See docs/operations/containers.md.

apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: edkv-a
  namespace: edkv
spec:
  replicas: 1
  serviceName: nodes
  # After all pods have restarted, a shard needs every replica. So no pod may wait for another to be ready.
  podManagementPolicy: Parallel
  # Rolling updates ignore the disruption budget, and would restart all three zones at once.
  updateStrategy: { type: OnDelete }
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: edkv
      app.kubernetes.io/instance: edkv-a
  template:
    metadata:
      labels: *labels
    spec:
      nodeSelector:
        topology.kubernetes.io/zone: zone-a # Put your zone's name here.
      # SIGTERM hands over the node's shards, and gives up by itself when nothing moves. To kill it earlier would lose puts.
      terminationGracePeriodSeconds: 600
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
        - name: edkv
          image: edkv:0.2.0
          args:
            - serve
            - --cluster=/etc/edkv/cluster.toml
            - --node=$(POD)
            - --data=/var/lib/edkv/data
            - --state-dir=/var/lib/edkv-machine
            - --runtime-dir=/run/edkv/marker
            - --listen-client=0.0.0.0:7000
            - --listen-peer=0.0.0.0:7100
            - --listen-http=0.0.0.0:7200
            # As many as are requested. With no CPU limit, the node would count all of the machine's cores.
            - --cores=4
          env:
            - name: POD
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - { name: EDKV_PASSWORD_FILE, value: /etc/secrets/password }
            - { name: EDKV_ADMIN_PASSWORD_FILE, value: /etc/secrets/admin-password }
            - { name: EDKV_TLS_CERT, value: /etc/secrets/$(POD).pem }
            - { name: EDKV_TLS_KEY, value: /etc/secrets/$(POD).key }
            - { name: EDKV_PEER_CERT, value: /etc/secrets/$(POD).pem }
            - { name: EDKV_PEER_KEY, value: /etc/secrets/$(POD).key }
            - { name: EDKV_PEER_CA, value: /etc/secrets/ca.pem }
            # For `kubectl exec POD -- edkv status`.
            - { name: EDKV_ADDR, value: "$(POD).nodes.edkv.svc.cluster.local:7000" }
            - { name: EDKV_TLS_CA, value: /etc/secrets/ca.pem }
          ports:
            - { name: client, containerPort: 7000 }
            - { name: peer, containerPort: 7100 }
            - { name: http, containerPort: 7200 }
          # A node that starts on a full disk does not answer until it has room. This allows an hour.
          startupProbe:
            httpGet: { path: /health, port: http }
            periodSeconds: 2
            failureThreshold: 1800
          # Never /ready: that fails on every node while any shard is down.
          livenessProbe:
            httpGet: { path: /health, port: http }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 12
          readinessProbe:
            httpGet: { path: /ready, port: http }
            periodSeconds: 1
            failureThreshold: 1
          # No CPU limit, because throttling stalls puts. The node takes three quarters of the memory as its `max_memory`.
          resources:
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/edkv }
            - { name: machine, mountPath: /var/lib/edkv-machine }
            - { name: runtime, mountPath: /run/edkv }
            - { name: cluster-file, mountPath: /etc/edkv, readOnly: true }
            - { name: secrets, mountPath: /etc/secrets, readOnly: true }
      volumes:
        # For the freshness marker. It outlives a crash of the container, but not the pod.
        - name: runtime
          emptyDir: { medium: Memory, sizeLimit: 1Mi }
        - name: cluster-file
          configMap: { name: cluster-file }
        - name: secrets
          projected:
            defaultMode: 0440
            sources:
              - secret: { name: shared }
              - secret: { name: edkv-a }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 40Gi }
    # The node remembers here that it has had a volume of data.
    - metadata:
        name: machine
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 1Gi }
