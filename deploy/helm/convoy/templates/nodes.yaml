apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "convoy.labels" . | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-nodes
  replicas: {{ .Values.nodes }}
  # No node is ready before the others run. Updates still take one pod at a time.
  podManagementPolicy: Parallel
  # A node that has come back leads nothing for 10 s.
  minReadySeconds: 15
  selector:
    matchLabels: {{- include "convoy.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "convoy.labels" . | nindent 8 }}
    spec:
      {{- include "convoy.pod" . | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          # As a requirement, it would keep pods off every machine that has no zone label.
          whenUnsatisfiable: ScheduleAnyway
          nodeTaintsPolicy: Honor
          labelSelector:
            matchLabels: {{- include "convoy.labels" . | nindent 14 }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "convoy.labels" . | nindent 18 }}
      containers:
        - name: node
          {{- include "convoy.container" . | nindent 10 }}
          args:
            - node
            - --data=/var/lib/convoy
            - --keys=/etc/convoy/keys
            - --host=$(POD).{{ include "convoy.domain" . }}
            {{- range until 3 }}
            - --seeds={{ $.Release.Name }}-{{ . }}.{{ include "convoy.domain" $ }}:7750
            {{- end }}
            - --machine=$(MACHINE)
            - --zone=$(ZONE)
            - --cores={{ .Values.cores }}
            - --founding-nodes={{ .Values.nodes }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          {{- with .Values.envSecrets }}
          envFrom:
            {{- range . }}
            - secretRef: {name: {{ . }}}
            {{- end }}
          {{- end }}
          ports:
            - {name: https, containerPort: 7700}
            - {name: peers, containerPort: 7750}
          resources:
            requests: {cpu: {{ .Values.cores }}, memory: {{ .Values.memory }}}
            # A CPU quota would pause the node for long enough to cost it its leads.
            limits: {memory: {{ .Values.memory }}}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 5
          volumeMounts:
            - {name: data, mountPath: /var/lib/convoy}
            - {name: keys, mountPath: /etc/convoy/keys, readOnly: true}
      volumes:
        - name: keys
          secret: {secretName: {{ .Values.keysSecret }}, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.disk }}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "convoy.labels" . | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "convoy.labels" . | nindent 6 }}
