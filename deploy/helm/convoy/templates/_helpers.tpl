{{- define "convoy.labels" -}}
app.kubernetes.io/name: convoy
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- /* What follows a pod's name in its host name. */}}
{{- define "convoy.domain" -}}
{{ .Release.Name }}-nodes.{{ .Release.Namespace }}.svc
{{- end }}

{{- define "convoy.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "convoy.container" -}}
image: {{ .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "convoy.client" -}}
{{ include "convoy.container" . }}
env:
  - {name: CONVOY_CA, value: /etc/convoy/keys/ca.pem}
  - name: CONVOY_TOKEN
    valueFrom: {secretKeyRef: {name: {{ .Values.tokenSecret }}, key: admin}}
volumeMounts:
  - {name: keys, mountPath: /etc/convoy/keys, readOnly: true}
{{- end }}
