{{- if .Values.workers.enabled -}}
{{- $labels := include "wick.labels" (list . "worker") -}}
{{- $values := list . .Values.workers -}}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-workers
  labels: {{- nindent 4 $labels }}
spec:
  {{- if not .Values.workers.autoscaling.prometheusURL }}
  replicas: {{ .Values.workers.replicas }}
  {{- end }}
  selector:
    matchLabels: {{- nindent 6 $labels }}
  template:
    metadata:
      labels: {{- nindent 8 $labels }}
      annotations: {{ toJson .Values.workers.podAnnotations }}
    spec:
      {{- include "wick.pod" . | nindent 6 }}
      nodeSelector: {{ toJson .Values.workers.nodeSelector }}
      tolerations: {{ toJson .Values.workers.tolerations }}
      containers:
        - name: wick
          {{- include "wick.container" . | nindent 10 }}
          {{- include "wick.encoding" $values | nindent 10 }}
          args:
            - work
            - --join=http://{{ .Release.Name }}:8400
            - --listen=:9400
          env:
            # A faulty machine outlives the pod that is found out on it.
            - name: WICK_HOST
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
            - name: WICK_TOKEN
              valueFrom:
                secretKeyRef: {name: {{ .Release.Name }}-workers, key: token}
            {{- include "wick.env" $values | trim | nindent 12 }}
          ports:
            - {name: http, containerPort: 9400}
          volumeMounts: {{ toJson .Values.volumeMounts }}
      volumes: {{ toJson .Values.volumes }}
{{- end }}
