{{/* The labels that select the pods of one component. It takes a list of the root and the component. */}}
{{- define "wick.labels" -}}
app.kubernetes.io/name: wick
app.kubernetes.io/instance: {{ (first .).Release.Name }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* What the spec of every pod has. */}}
{{- define "wick.pod" -}}
serviceAccountName: {{ .Release.Name }}
{{- /* A Service named wick would add variables that begin with WICK_, which wick reads as flags. */}}
enableServiceLinks: false
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile:
    type: RuntimeDefault
{{- end }}

{{/* What every container has. */}}
{{- define "wick.container" -}}
{{- $repository := required "set image.repository to where you have pushed the release's image" .Values.image.repository -}}
image: {{ printf "%s:%s" $repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities:
    drop: [ALL]
{{- end }}

{{/* What the containers of members and workers have. It takes a list of the root and the component's values. */}}
{{- define "wick.encoding" -}}
resources: {{ toJson (last .).resources }}
{{- with (first .).Values.envFromSecrets }}
envFrom:
  {{- range . }}
  - secretRef:
      name: {{ quote . }}
  {{- end }}
{{- end }}
{{- /* Only readiness may depend on other pods. Otherwise a lost majority would restart the survivors. */}}
startupProbe:
  httpGet: {path: /livez, port: http}
  periodSeconds: 2
  failureThreshold: 450
livenessProbe:
  httpGet: {path: /livez, port: http}
  periodSeconds: 10
  timeoutSeconds: 5
  failureThreshold: 6
{{- /* A Service uses no unready pod, even if all are. So a member stays ready while it serves saved segments without a majority. */}}
readinessProbe:
  httpGet: {path: "/readyz?for=saved", port: http}
  periodSeconds: 2
  timeoutSeconds: 2
  failureThreshold: 3
{{- end }}

{{/* Their variables. It takes the same list. */}}
{{- define "wick.env" -}}
{{- $slots := dict "WICK_SLOTS" (last .).resources.requests.cpu -}}
{{- range $name, $value := mergeOverwrite $slots (first .).Values.env }}
- name: {{ quote $name }}
  value: {{ kindIs "string" $value | ternary $value (toJson $value) | quote }}
{{- end }}
{{- end }}
