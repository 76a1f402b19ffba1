{{- $config := include "trestle.config" . | fromToml -}}
# Metrics, health checks and profiling. They ask for no password, so this service has no address outside the cluster.
apiVersion: v1
kind: Service
metadata:
  {{- include "trestle.metadata" . | fromYaml | merge (dict "name" (print .Release.Name "-ops")) | toYaml | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  ports:
    - {name: ops, port: {{ include "trestle.port" $config.ops.listen }}, targetPort: ops}
  selector:
    {{- include "trestle.selector" . | nindent 4 }}
{{- with $config.listen }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "trestle.metadata" $ | nindent 2 }}
spec:
  type: {{ $.Values.serviceType }}
  publishNotReadyAddresses: {{ eq $.Values.role "signer" }} # A signer whose node is down still serves what it has signed.
  ports:
    - {name: public, port: {{ include "trestle.port" . }}, targetPort: public}
  selector:
    {{- include "trestle.selector" $ | nindent 4 }}
{{- end }}
