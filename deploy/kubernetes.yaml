# Three pullers beside a TiDB cluster named basic. docs/kubernetes.md says what to change, and how to make the secret.

apiVersion: v1
kind: Service
metadata:
  name: fairfeed
  labels: {app.kubernetes.io/name: fairfeed}
spec:
  clusterIP: None
  # A puller must be reachable while it takes its slices over and while it hands them on, when it is not ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: fairfeed}
  ports: [{name: https, port: 7480}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: fairfeed
spec:
  # Each slice has one heir.
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app.kubernetes.io/name: fairfeed}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: fairfeed
spec:
  serviceName: fairfeed
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: fairfeed}
  template:
    metadata:
      labels: {app.kubernetes.io/name: fairfeed}
    spec:
      # 15 minutes for the hook, and 30 for the hand-over. One that stalls ends after 30 seconds.
      terminationGracePeriodSeconds: 2700
      # These would add variables that begin with FAIRFEED_, as flags do.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: fairfeed}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: fairfeed}
      containers:
        - name: fairfeed
          image: fairfeed
          command: [fairfeed, serve]
          args:
            - --pd=basic-pd:2379
            - --listen=:7480
            - --advertise-addr=$(FAIRFEED_SERVER)
            - --data-dir=/var/cache/fairfeed
            - --memory-limit=7GiB
            - --disk-limit=45GiB
            - --tls-cert=/etc/fairfeed/tls.crt
            - --tls-key=/etc/fairfeed/tls.key
            - --tls-ca=/etc/fairfeed/ca.crt
            - --access-file=/etc/fairfeed/access.txt
            - --log-format=json
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: FAIRFEED_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # These serve the hook, and `kubectl exec`.
            - {name: FAIRFEED_SERVER, value: "$(POD).fairfeed.$(NAMESPACE).svc:7480"}
            - {name: FAIRFEED_CA, value: /etc/fairfeed/ca.crt}
            - {name: FAIRFEED_TOKEN_FILE, value: /etc/fairfeed/monitor.token}
          ports: [{name: https, containerPort: 7480}]
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          lifecycle:
            # The last puller to restart is ready before it has its slices and second copies again.
            preStop:
              exec: {command: [fairfeed, cluster, wait, --limit=15m]}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            limits: {cpu: "4", memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: credentials, mountPath: /etc/fairfeed, readOnly: true}
            - {name: data, mountPath: /var/cache/fairfeed}
      volumes:
        - name: credentials
          secret: {secretName: fairfeed}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
