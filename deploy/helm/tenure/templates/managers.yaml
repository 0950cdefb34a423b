{{- $role := dict "root" . "role" "manager" "port" 7800 "readinessPath" "/readyz" -}}
{{- with lookup "apps/v1" "StatefulSet" .Release.Namespace (print .Release.Name "-manager") }}
{{- if not (has (int .spec.replicas) (list 0 (int $.Values.manager.replicas))) }}
{{- fail (printf "manager.replicas is %v, but this cluster has %v managers for good" $.Values.manager.replicas .spec.replicas) }}
{{- end }}
{{- end -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "tenure.metadata" $role | nindent 2 }}
spec:
  {{- include "tenure.statefulSet" $role | nindent 2 }}
  template:
    metadata:
      {{- include "tenure.serverPodMetadata" $role | nindent 6 }}
    spec:
      {{- include "tenure.pod" $role | nindent 6 }}
      {{- include "tenure.placement" $role | nindent 6 }}
      containers:
        - {{- include "tenure.container" $role | nindent 10 }}
          args:
            - manager
            - run
            - --data-dir=/var/lib/tenure/manager
            - --listen=0.0.0.0:7800
            {{- include "tenure.serverArguments" $role | nindent 12 }}
          env:
            - {{- include "tenure.javaOptions" $role | nindent 14 }}
          ports:
            - {name: tenure, containerPort: 7800}
            - {name: http, containerPort: 8300}
          resources: {{ toJson .Values.manager.resources }}
          {{- include "tenure.probes" $role | nindent 10 }}
---
{{ include "tenure.headlessService" $role }}
---
{{ include "tenure.disruptionBudget" $role }}
