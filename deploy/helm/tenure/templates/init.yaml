{{- define "tenure.initPod" -}}
{{- $role := dict "root" . "role" "init" -}}
{{ include "tenure.pod" $role }}
restartPolicy: OnFailure
containers:
  - {{- include "tenure.container" $role | nindent 4 }}
    # Exit code 1 means that the cluster exists.
    command: [bash, -c, 'tenure "$@" || (($? == 1))', tenure]
    args:
      - init
      - --managers={{ include "tenure.managerAddresses" . }}
      - --partitions={{ .Values.init.partitions }}
      - --nodes={{ .Values.node.replicas }}
      - --timeout=5m
      {{- if .Values.security.secretName }}
      - --ca-file=/etc/tenure/security/ca.pem
      - --certificate-file=/etc/tenure/security/admin.pem
      {{- end }}
    resources:
      requests: {cpu: 100m}
      limits: {memory: 384Mi}
{{- end }}

{{- if .Values.init.enabled }}
{{- $pod := include "tenure.initPod" . -}}
# It is no hook, because `helm install --wait` runs hooks only once the pods are ready, which needs this Job.
# A Job cannot change, so its name has a hash of its pod.
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "tenure.metadata" (dict "root" . "role" "init" "name" (printf "%s-init-%s" .Release.Name (sha256sum $pod | trunc 8))) | nindent 2 }}
spec:
  backoffLimit: 20
  template:
    metadata:
      labels:
        {{- include "tenure.labels" (dict "root" . "role" "init") | nindent 8 }}
    spec:
      {{- $pod | nindent 6 }}
{{- end }}
