{{- if .Values.gateway.replicas }}
{{- $role := dict "root" . "role" "gateway" "readinessPath" "/readyz" -}}
{{- $service := printf "%s-gateway.%s" .Release.Name .Release.Namespace -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "tenure.metadata" $role | nindent 2 }}
spec:
  replicas: {{ .Values.gateway.replicas }}
  selector:
    matchLabels:
      {{- include "tenure.labels" $role | nindent 6 }}
  template:
    metadata:
      {{- include "tenure.serverPodMetadata" $role | nindent 6 }}
    spec:
      {{- include "tenure.pod" $role | nindent 6 }}
      {{- include "tenure.placement" $role | nindent 6 }}
      containers:
        - {{- include "tenure.container" $role | nindent 10 }}
          args:
            - gateway
            - run
            - --listen=0.0.0.0:7450
            - --endpoints={{ include "tenure.addresses" (dict "root" . "role" "node" "count" 3 "port" 7400) }}
            - --http-allowed-host={{ .Release.Name }}-gateway,{{ $service }},{{ $service }}.svc,{{ include "tenure.domain" $role }}
            {{- include "tenure.serverArguments" $role | nindent 12 }}
          env:
            - {{- include "tenure.javaOptions" $role | nindent 14 }}
          ports:
            - {name: tenure, containerPort: 7450}
            - {name: http, containerPort: 7950}
          resources: {{ toJson .Values.gateway.resources }}
          {{- include "tenure.probes" $role | nindent 10 }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "tenure.metadata" $role | nindent 2 }}
  annotations: {{ toJson .Values.gateway.service.annotations }}
spec:
  type: {{ .Values.gateway.service.type }}
  selector:
    {{- include "tenure.labels" $role | nindent 4 }}
  ports:
    {{- include "tenure.ports" 7450 | nindent 4 }}
---
{{ include "tenure.disruptionBudget" $role }}
{{- end }}
