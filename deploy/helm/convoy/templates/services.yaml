# For clients.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "convoy.labels" . | nindent 4 }}
spec:
  selector: {{- include "convoy.labels" . | nindent 4 }}
  ports:
    - {name: https, port: 7700}
---
# Gives each pod its name, which the others need before it can be ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "convoy.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "convoy.labels" . | nindent 4 }}
  ports:
    - {name: https, port: 7700}
    - {name: peers, port: 7750}
