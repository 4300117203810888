{{- $labels := include "wick.labels" (list . "member") -}}
{{- $values := list . .Values.members -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- nindent 4 $labels }}
spec:
  replicas: {{ .Values.members.replicas }}
  serviceName: {{ .Release.Name }}-members
  # No member is ready until a majority runs.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {{- nindent 6 $labels }}
  template:
    metadata:
      labels: {{- nindent 8 $labels }}
      annotations: {{ toJson .Values.members.podAnnotations }}
    spec:
      {{- include "wick.pod" . | nindent 6 }}
      nodeSelector: {{ toJson .Values.members.nodeSelector }}
      tolerations: {{ toJson .Values.members.tolerations }}
      {{- with .Values.members.topologyKey }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ quote . }}
              labelSelector:
                matchLabels: {{- nindent 18 $labels }}
      {{- end }}
      {{- with .Values.members.zoneKey }}
      topologySpreadConstraints:
        - topologyKey: {{ quote . }}
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- nindent 14 $labels }}
      {{- end }}
      containers:
        - name: wick
          {{- include "wick.container" . | nindent 10 }}
          {{- include "wick.encoding" $values | nindent 10 }}
          args:
            - node
            - --cluster=/etc/wick/member.cluster
            - --data=/var/lib/wick/node
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            {{- include "wick.env" $values | trim | nindent 12 }}
          ports:
            - {name: http, containerPort: 8400}
            - {name: peer, containerPort: 8401}
          lifecycle:
            # The member serves on until the Service has stopped sending it viewers.
            preStop:
              sleep: {seconds: 5}
          volumeMounts:
            - {name: data, mountPath: /var/lib/wick}
            # Only its own file, or a member that was removed could come back as any other.
            - name: cluster-files
              mountPath: /etc/wick/member.cluster
              subPathExpr: wick.$(POD_NAME).{{ .Release.Name }}-members.cluster
              readOnly: true
            {{- range .Values.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - name: cluster-files
          secret:
            secretName: {{ .Release.Name }}-members
        {{- range .Values.volumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.members.storage.class }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.members.storage.size }}
---
# Gives each member its name. Members must find each other in order to become ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-members
  labels: {{- nindent 4 $labels }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- nindent 4 $labels }}
  ports:
    - {name: http, port: 8400}
    - {name: peer, port: 8401}
---
# A segment has two copies, so even a large cluster can spare only one member at a time.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
  labels: {{- nindent 4 $labels }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- nindent 6 $labels }}
