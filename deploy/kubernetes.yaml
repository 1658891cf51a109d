# A cluster of three nodes in the namespace `homestate`. docs/deployment.md has the steps.
# The names by which nodes reach each other: homestate-N.homestate-nodes.homestate.svc.
apiVersion: v1
kind: Service
metadata:
  name: homestate-nodes
  namespace: homestate
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its peers.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: homestate }
  ports:
    - { name: devices, port: 7400 }
    - { name: https, port: 7401 }
    - { name: raft, port: 7402 }
---
# The only port for the internet. For the PROXY protocol, set trusted_proxies below and targetPort to 7403.
apiVersion: v1
kind: Service
metadata:
  name: homestate-devices
  namespace: homestate
spec:
  type: LoadBalancer
  selector: { app.kubernetes.io/name: homestate }
  ports:
    - { name: devices, port: 443, targetPort: devices }
---
# The admin API and the service API, at homestate-api.homestate.svc.
apiVersion: v1
kind: Service
metadata:
  name: homestate-api
  namespace: homestate
spec:
  selector: { app.kubernetes.io/name: homestate }
  ports:
    - { name: https, port: 7401, targetPort: https }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: homestate
  namespace: homestate
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: homestate }
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: homestate-settings
  namespace: homestate
data:
  # Fields of node.toml, for every node. They apply after `kubectl rollout restart`.
  settings.toml: |
    # Longer than a load balancer takes to drop a terminating pod.
    shutdown_delay_ms = 7000
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: homestate
  namespace: homestate
spec:
  serviceName: homestate-nodes
  replicas: 3
  # No node is ready without its peers, so they start together. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  updateStrategy: { type: RollingUpdate }
  minReadySeconds: 10
  selector:
    matchLabels: { app.kubernetes.io/name: homestate }
  template:
    metadata:
      labels: { app.kubernetes.io/name: homestate }
    spec:
      automountServiceAccountToken: false
      # The variables of a service named homestate-* would start with HOMESTATE_.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 90
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: homestate }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: { app.kubernetes.io/name: homestate }
      containers:
        - name: homestate
          image: homestate:0.4.0
          args:
            - server
            - --join-secret-file=/run/homestate/join-secret
            - --settings=/etc/homestate/settings.toml
            - --data-dir=/var/lib/homestate/data
            - --zone=$(ZONE)
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            # Kubernetes 1.35 copies this label from the pod's host. Without it the zone in the join secret applies.
            - name: ZONE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
          envFrom:
            # AWS_ACCESS_KEY_ID and the other variables of an S3 backup location.
            - secretRef: { name: homestate-backup, optional: true }
          ports:
            - { name: devices, containerPort: 7400 }
            - { name: https, containerPort: 7401 }
            - { name: raft, containerPort: 7402 }
          # A node listens only after it has opened its data, for which this allows 30 minutes.
          startupProbe:
            httpGet: { path: /livez, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: { path: /livez, port: https, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 3
          # A CPU limit would pause the node, and its shards would elect other leaders.
          resources:
            requests: { cpu: "2", memory: 4Gi }
            limits: { memory: 4Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/homestate }
            - { name: settings, mountPath: /etc/homestate, readOnly: true }
            # The container sees only its own node's secret.
            - name: join-secrets
              mountPath: /run/homestate/join-secret
              subPathExpr: $(POD_NAME)
              readOnly: true
      volumes:
        - name: settings
          configMap: { name: homestate-settings }
        - name: join-secrets
          secret: { secretName: homestate-join, defaultMode: 0440 }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
