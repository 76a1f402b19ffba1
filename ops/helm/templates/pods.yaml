{{- $config := include "trestle.config" . | fromToml }}
{{- $scheme := ternary "HTTPS" "HTTP" (not (empty (dig "ops" "tls" "cert_file" "" $config))) }}
{{- $image := .Values.image -}}
# A StatefulSet never starts a pod while the one that it replaces may still run, so a key keeps one owner.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "trestle.metadata" . | nindent 2 }}
spec:
  serviceName: {{ .Release.Name }}-ops
  replicas: {{ .Values.replicas }}
  podManagementPolicy: Parallel
  selector:
    matchLabels:
      {{- include "trestle.selector" . | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "trestle.selector" . | nindent 8 }}
      annotations:
        checksum/files: {{ list .Values.config .Values.files | toJson | sha256sum }} # A changed file restarts the pods.
        {{- with .Values.podAnnotations }}{{ toYaml . | nindent 8 }}{{ end }}
    spec:
      {{- with .Values.serviceAccount }}
      serviceAccountName: {{ . | quote }}
      {{- end }}
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 40
      imagePullSecrets: {{ toJson $image.pullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app.kubernetes.io/name: {{ .Chart.Name }}}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: {{ .Values.role }}
          image: "{{ required "set image.repository to where you pushed the image" $image.repository }}{{ with $image.digest }}@{{ . }}{{ else }}:{{ default .Chart.AppVersion $image.tag }}{{ end }}"
          args: [{{ .Values.role }}, --config, /etc/trestle/{{ .Values.role }}.toml]
          {{- with .Values.secretEnvironment }}
          envFrom:
            - secretRef: {name: {{ . | quote }}}
          {{- end }}
          ports:
            - {name: ops, containerPort: {{ include "trestle.port" $config.ops.listen }}}
            {{- with $config.listen }}
            - {name: public, containerPort: {{ include "trestle.port" . }}}
            {{- end }}
          startupProbe: # An upgrade may migrate a large database first.
            httpGet: {path: /healthz, port: ops, scheme: {{ $scheme }}}
            periodSeconds: 2
            failureThreshold: 1800
          livenessProbe:
            httpGet: {path: /healthz, port: ops, scheme: {{ $scheme }}}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: ops, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson .Values.resources }}
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: files, mountPath: /etc/trestle, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- if $config.data_dir }}
            - {name: data, mountPath: /var/lib/trestle}
            {{- end }}
      volumes:
        - {name: tmp, emptyDir: {}}
        - name: files
          projected:
            defaultMode: 288 # 0440
            sources:
              - secret: {name: {{ .Release.Name }}}
              {{- with .Values.secretFiles }}
              - secret: {name: {{ . | quote }}}
              {{- end }}
  {{- if $config.data_dir }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storageClass }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage | quote }}}
  {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "trestle.metadata" . | nindent 2 }}
spec:
  maxUnavailable: {{ .Values.maxUnavailable }}
  {{- if ne (toString .Values.maxUnavailable) "0" }}
  unhealthyPodEvictionPolicy: AlwaysAllow # A halted ledger makes every pod unready, and must not block a drain.
  {{- end }}
  selector:
    matchLabels:
      {{- include "trestle.selector" . | nindent 6 }}
