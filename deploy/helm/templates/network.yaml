{{- if not (kindIs "slice" .Values.otlpFrom) }}
{{- fail "Set otlpFrom to the pods that may send OTLP, such as [{namespaceSelector: {matchLabels: {traced: 'yes'}}}]. [] lets none in." }}
{{- end }}
{{- $own := dict }}
{{- range list "agent" "coordinator" "store" "inventory" }}
{{- $_ := set $own . (dict "podSelector" (dict "matchLabels" (dict "app" (print "backtrail-" .)))) }}
{{- end }}
{{- /* For each role, who may reach each of its ports. */}}
{{- $peers := dict
  "agent" (dict "https" .Values.httpFrom "otlp-grpc" .Values.otlpFrom "otlp-http" .Values.otlpFrom)
  "coordinator" (dict "https" .Values.httpFrom "nodes" (list $own.agent $own.coordinator))
  "store" (dict "https" (append .Values.httpFrom $own.inventory) "nodes" (list $own.coordinator $own.store)) }}
{{- range $role, $ports := $peers }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: {{ $role }} }
spec:
  podSelector: {matchLabels: {app: backtrail-{{ $role }} }}
  policyTypes: [Ingress]
  ingress:
    {{- range $port, $from := $ports }}
    {{- /* A rule with no peers would let everyone in. */}}
    {{- if $from }}
    - {ports: [{port: {{ $port }} }], from: {{ toJson $from }} }
    {{- end }}
    {{- end }}
{{- end }}
