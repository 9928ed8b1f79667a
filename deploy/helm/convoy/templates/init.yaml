{{- if and .Values.init .Release.IsInstall }}
{{- $url := printf "--url=https://%s-0.%s:7700" .Release.Name (include "convoy.domain" .) | quote }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- include "convoy.labels" . | nindent 4 }}
spec:
  # The order fails until the three seeds run, and a repeat changes nothing.
  backoffLimit: 20
  template:
    spec:
      {{- include "convoy.pod" . | nindent 6 }}
      restartPolicy: OnFailure
      initContainers:
        - name: init
          args: [admin, {{ $url }}, init]
          {{- include "convoy.client" . | nindent 10 }}
        - name: wait
          args: [status, {{ $url }}, --wait=600]
          {{- include "convoy.client" . | nindent 10 }}
      containers:
        - name: copies
          args: [admin, {{ $url }}, set, "copies={{ .Values.copies }}"]
          {{- include "convoy.client" . | nindent 10 }}
      volumes:
        - name: keys
          secret:
            secretName: {{ .Values.keysSecret }}
            items: [{key: ca.pem, path: ca.pem}]
{{- end }}
