{{- $role := dict "root" . "role" "node" "port" 7400 "readinessPath" "/syncz" -}}
{{- $service := printf "%s.%s" .Release.Name .Release.Namespace -}}
# All zones share one StatefulSet, because several would each restart a node at the same time.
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
            - node
            - run
            - --name=$(POD_NAME)
            - --host=$({{ .Values.separateMachines | ternary "MACHINE_NAME" "POD_NAME" }})
            - --zone=$(ZONE)
            - --data-dir=/var/lib/tenure/node
            - --listen=0.0.0.0:7400
            - --advertise=$(POD_NAME).{{ include "tenure.domain" $role }}:7400
            - --managers={{ include "tenure.managerAddresses" . }}
            - --http-allowed-host={{ .Release.Name }},{{ $service }},{{ $service }}.svc,{{ $service }}.svc.{{ .Values.clusterDomain }}
            {{- include "tenure.serverArguments" $role | nindent 12 }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: MACHINE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {{- include "tenure.javaOptions" $role | nindent 14 }}
          ports:
            - {name: tenure, containerPort: 7400}
            - {name: http, containerPort: 7900}
          resources: {{ toJson .Values.node.resources }}
          {{- include "tenure.probes" $role | nindent 10 }}
---
{{ include "tenure.headlessService" $role }}
---
{{ include "tenure.disruptionBudget" $role }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "tenure.metadata" (dict "root" . "role" "node" "name" .Release.Name) | nindent 2 }}
spec:
  selector:
    {{- include "tenure.labels" $role | nindent 4 }}
  ports:
    {{- include "tenure.ports" 7400 | nindent 4 }}
