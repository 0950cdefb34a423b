{{/* Helpers that take a role get (dict "root" $ "role" ROLE), where ROLE is node, manager, gateway or init. */}}

{{- define "tenure.labels" -}}
app.kubernetes.io/name: tenure
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "tenure.metadata" -}}
name: {{ .name | default (printf "%s-%s" .root.Release.Name .role) | quote }}
namespace: {{ .root.Release.Namespace | quote }}
labels:
  {{- include "tenure.labels" . | nindent 2 }}
  app.kubernetes.io/managed-by: {{ .root.Release.Service }}
{{- end }}

{{/* The name of a role's Service, and the suffix of its pods' names. */}}
{{- define "tenure.domain" -}}
{{ .root.Release.Name }}-{{ .role }}.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}
{{- end }}

{{/* The addresses of a role's first `count` pods. */}}
{{- define "tenure.addresses" -}}
{{- range $index := until (int .count) -}}
{{ if $index }},{{ end }}{{ $.root.Release.Name }}-{{ $.role }}-{{ $index }}.{{ include "tenure.domain" $ }}:{{ $.port }}
{{- end }}
{{- end }}

{{- define "tenure.managerAddresses" -}}
{{ include "tenure.addresses" (dict "root" . "role" "manager" "count" .Values.manager.replicas "port" 7800) }}
{{- end }}

{{/* Helm reads every number as a float, which would print 1048576 as 1.048576e+06. */}}
{{- define "tenure.serverArguments" -}}
- {{ if .root.Values.security.insecure }}--insecure{{ else }}--security-dir=/etc/tenure/security{{ end }}
{{- range $key, $value := (get .root.Values .role).settings }}
- {{ printf "--set=%s=%s" $key (kindIs "string" $value | ternary $value (toJson $value)) | quote }}
{{- end }}
{{- end }}

{{/* A pod returns at another address, so lookups are cached for 1 s instead of 30. */}}
{{- define "tenure.javaOptions" -}}
name: TENURE_JAVA_OPTS
value: {{ prepend (get .root.Values .role).javaOptions "-Dsun.net.inetaddr.ttl=1" | join " " | quote }}
{{- end }}

{{- define "tenure.probe" -}}
httpGet:
  path: {{ .path }}
  port: http
  scheme: {{ if .root.Values.security.insecure }}HTTP{{ else }}HTTPS{{ end }}
timeoutSeconds: 6
{{- end }}

{{/* A server answers /healthz while it replays its log, so only the JVM's start needs time. */}}
{{- define "tenure.probes" -}}
startupProbe:
  {{- include "tenure.probe" (dict "root" .root "path" "/healthz") | nindent 2 }}
  periodSeconds: 1
  failureThreshold: 300
livenessProbe:
  {{- include "tenure.probe" (dict "root" .root "path" "/healthz") | nindent 2 }}
  periodSeconds: 10
  failureThreshold: 6
readinessProbe:
  {{- include "tenure.probe" (dict "root" .root "path" .readinessPath) | nindent 2 }}
  periodSeconds: 2
  failureThreshold: 1
{{- end }}

{{- define "tenure.container" -}}
name: {{ .role }}
image: {{ printf "%s:%s" (required "set image.repository to where you pushed the image" .root.Values.image.repository) (.root.Values.image.tag | default .root.Chart.AppVersion) | quote }}
imagePullPolicy: {{ .root.Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  {{- if has .role (list "node" "manager") }}
  - {name: data, mountPath: /var/lib/tenure}
  {{- end }}
  {{- if .root.Values.security.secretName }}
  - {name: security, mountPath: /etc/tenure/security, readOnly: true}
  {{- end }}
{{- end }}

{{/* A pod gets no other role's key. */}}
{{- define "tenure.pod" -}}
{{- $values := get .root.Values (eq .role "init" | ternary "manager" .role) -}}
{{- $security := .root.Values.security -}}
{{- if eq (empty $security.secretName) (not $security.insecure) }}
{{- fail "set either security.secretName, or security.insecure=true to give everyone who reaches the pods full access" }}
{{- end -}}
automountServiceAccountToken: false
enableServiceLinks: false
terminationGracePeriodSeconds: 30
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets:
  {{- range .root.Values.image.pullSecrets }}
  - name: {{ quote . }}
  {{- end }}
nodeSelector: {{ toJson $values.nodeSelector }}
tolerations: {{ toJson $values.tolerations }}
priorityClassName: {{ quote $values.priorityClassName }}
{{- with $security.secretName }}
volumes:
  - name: security
    secret:
      secretName: {{ quote . }}
      defaultMode: 288 # 0440
      items:
        {{- range $file := eq $.role "init" | ternary (list "ca.pem" "admin.pem") (list "ca.pem" "access.yaml" (print $.role ".pem")) }}
        - {key: {{ $file }}, path: {{ $file }}}
        {{- end }}
{{- end }}
{{- end }}

{{- define "tenure.serverPodMetadata" -}}
labels:
  {{- include "tenure.labels" . | nindent 2 }}
annotations: {{ toJson (get .root.Values .role).podAnnotations }}
{{- end }}

{{/* The zones are a preference, because a required constraint excludes every machine without a zone. */}}
{{- define "tenure.placement" -}}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels:
        {{- include "tenure.labels" . | nindent 8 }}
{{- if and .root.Values.separateMachines (ne .role "gateway") }}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels:
            {{- include "tenure.labels" . | nindent 12 }}
{{- end }}
{{- end }}

{{/* No server is ready before its peers run, so the pods start together. An update replaces one at a time. */}}
{{- define "tenure.statefulSet" -}}
{{- $values := get .root.Values .role -}}
replicas: {{ $values.replicas }}
serviceName: {{ .root.Release.Name }}-{{ .role }}
podManagementPolicy: Parallel
selector:
  matchLabels:
    {{- include "tenure.labels" . | nindent 4 }}
volumeClaimTemplates:
  - metadata: {name: data}
    spec:
      accessModes: [ReadWriteOnce]
      {{- with $values.storage.className }}
      storageClassName: {{ quote . }}
      {{- end }}
      resources:
        requests: {storage: {{ quote $values.storage.size }}}
{{- end }}

{{- define "tenure.ports" -}}
- {name: tenure, port: {{ . }}, targetPort: tenure}
- {name: http, port: {{ add . 500 }}, targetPort: http}
{{- end }}

{{/* Peers need a pod's name before it is ready. */}}
{{- define "tenure.headlessService" -}}
apiVersion: v1
kind: Service
metadata:
  {{- include "tenure.metadata" . | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "tenure.labels" . | nindent 4 }}
  ports:
    {{- include "tenure.ports" .port | nindent 4 }}
{{- end }}

{{- define "tenure.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "tenure.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "tenure.labels" . | nindent 6 }}
{{- end }}
