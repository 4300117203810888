{{- $labels := include "wick.labels" (list . "member") -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- nindent 4 $labels }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  {{- if and .Values.members.zoneKey (semverCompare ">=1.31-0" .Capabilities.KubeVersion.Version) }}
  trafficDistribution: PreferClose
  {{- end }}
  selector: {{- nindent 4 $labels }}
  ports:
    - {name: http, port: 8400}
