# Three Quire nodes. docs/install.md has the commands that create the key and the cluster.
apiVersion: v1
kind: Service
metadata:
  name: quire
spec:
  clusterIP: None
  # Nodes become ready only after they have reached each other.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: quire
  ports:
    - name: https
      port: 7400
---
# One address for HTTP clients, which routes only to ready nodes.
apiVersion: v1
kind: Service
metadata:
  name: quire-api
spec:
  selector:
    app.kubernetes.io/name: quire
  ports:
    - name: https
      port: 7400
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: quire
spec:
  maxUnavailable: 1
  # Without a quorum no node is ready, and evicting one would prolong the outage.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels:
      app.kubernetes.io/name: quire
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: quire
spec:
  serviceName: quire
  replicas: 3
  # Readiness needs a quorum, so an ordered start would never finish.
  podManagementPolicy: Parallel
  # A ready node may still be catching up.
  minReadySeconds: 30
  selector:
    matchLabels:
      app.kubernetes.io/name: quire
  template:
    metadata:
      labels:
        app.kubernetes.io/name: quire
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      affinity:
        # --host declares each pod a failure domain of its own, which this rule makes true.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: quire
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              app.kubernetes.io/name: quire
      containers:
        - name: quire
          image: registry.example.com/quire:0.5.0
          args:
            - server
            - --data-dir=/var/lib/quire/data
            - --listen=:7400
            - --advertise=$(POD_NAME).$(DOMAIN):7400
            - --join=$(QUIRE_ENDPOINT)
            - --host=$(POD_NAME)
            - --log-format=json
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: POD_NAMESPACE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.namespace
            - name: DOMAIN
              value: quire.$(POD_NAMESPACE).svc
            # Commands under `kubectl exec` read these two as well.
            - name: QUIRE_ENDPOINT
              value: quire-0.$(DOMAIN):7400,quire-1.$(DOMAIN):7400,quire-2.$(DOMAIN):7400
            - name: QUIRE_CLUSTER_KEY
              value: /etc/quire/cluster.key
          ports:
            - name: https
              containerPort: 7400
          startupProbe:
            httpGet: {scheme: HTTPS, port: 7400, path: /healthz}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {scheme: HTTPS, port: 7400, path: /healthz}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {scheme: HTTPS, port: 7400, path: /readyz}
            periodSeconds: 5
            timeoutSeconds: 3
          resources:
            requests:
              cpu: "2"
              memory: 4Gi
            # The node sizes its budgets by this limit.
            limits:
              memory: 4Gi
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - name: data
              mountPath: /var/lib/quire
            - name: key
              mountPath: /etc/quire
              readOnly: true
            # `quire backup` and `quire restore` keep a temporary database here.
            - name: tmp
              mountPath: /tmp
      volumes:
        - name: tmp
          emptyDir: {}
        - name: key
          secret:
            secretName: quire-cluster-key
            defaultMode: 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: 100Gi
