{{- if .Values.podMonitor.enabled }}
{{- range list "agent" "coordinator" "store" }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata: {name: {{ . }}, labels: {{ toJson $.Values.podMonitor.labels }} }
spec:
  selector: {matchLabels: {app: backtrail-{{ . }} }}
  podMetricsEndpoints:
    - port: https
      scheme: https
      # A certificate names its node's role.
      tlsConfig: {ca: {secret: {name: {{ . }}, key: ca.pem}}, serverName: {{ . }}.backtrail}
      authorization: {credentials: {name: {{ . }}, key: metrics.token}}
      # The jobs that deploy/prometheus/alerts.yml expects.
      relabelings: [{targetLabel: job, replacement: backtrail-{{ . }}s}]
{{- end }}
{{- end }}
