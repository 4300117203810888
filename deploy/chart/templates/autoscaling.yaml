{{- $scaling := .Values.workers.autoscaling -}}
{{- if and .Values.workers.enabled $scaling.prometheusURL -}}
{{- $members := printf `{namespace="%s",pod=~"%s-[0-9]+"}` .Release.Namespace .Release.Name -}}
apiVersion: keda.sh/v1alpha1
kind: ScaledObject
metadata:
  name: {{ .Release.Name }}-workers
  labels: {{- include "wick.labels" (list . "worker") | nindent 4 }}
spec:
  scaleTargetRef:
    name: {{ .Release.Name }}-workers
  minReplicaCount: {{ $scaling.minReplicas }}
  maxReplicaCount: {{ $scaling.maxReplicas }}
  pollingInterval: 10
  triggers:
    - type: prometheus
      metadata:
        serverAddress: {{ quote $scaling.prometheusURL }}
        # The slots that the members lack, at the peak of the last ten minutes.
        query: >-
          clamp_min(max(max_over_time(wick_slots_wanted{{ $members }}[10m]))
          - max(wick_cluster_slots{{ $members }} - wick_cluster_worker_slots{{ $members }}), 0)
        # The slots of one worker.
        threshold: {{ .Values.env.WICK_SLOTS | default .Values.workers.resources.requests.cpu | quote }}
        # Missing metrics must not pass for no demand.
        ignoreNullValues: "false"
{{- end }}
