# It is a Secret because a node's URL can hold an API key.
apiVersion: v1
kind: Secret
metadata:
  {{- include "trestle.metadata" . | nindent 2 }}
data:
  {{ .Values.role }}.toml: {{ include "trestle.config" . | b64enc }}
  {{- range $name, $text := .Values.files }}
  {{ $name | quote }}: {{ $text | b64enc | quote }}
  {{- end }}
