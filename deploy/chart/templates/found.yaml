{{- /*
Members that have lost all of their volumes look just like new ones. If this Job ran again, they would begin
an empty cluster instead of waiting for a backup. So it is opt-in, no upgrade renders it, and its Secret is
deleted after use. It is no hook, since "helm install --wait" runs hooks only once the members are ready.
*/ -}}
{{- if and .Values.found .Release.IsInstall -}}
{{- $labels := include "wick.labels" (list . "founder") -}}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-found
  labels: {{- nindent 4 $labels }}
spec:
  # Each try waits 30 s for the members. Their machines and volumes may take minutes to appear.
  backoffLimit: 15
  template:
    metadata:
      labels: {{- nindent 8 $labels }}
    spec:
      {{- include "wick.pod" . | nindent 6 }}
      nodeSelector: {{ toJson .Values.members.nodeSelector }}
      tolerations: {{ toJson .Values.members.tolerations }}
      restartPolicy: OnFailure
      containers:
        - name: wick
          {{- include "wick.container" . | nindent 10 }}
          args: [found, --cluster=/etc/wick/wick.cluster, --old-file] # found=true says that the cluster is new
          resources:
            requests: {cpu: 50m}
            limits: {memory: 128Mi}
          volumeMounts:
            - {name: cluster-file, mountPath: /etc/wick, readOnly: true}
      volumes:
        - name: cluster-file
          secret:
            secretName: {{ .Release.Name }}-founder
{{- end }}
