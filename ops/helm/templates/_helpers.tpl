{{- define "trestle.selector" -}}
app.kubernetes.io/name: {{ .Chart.Name }}
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- define "trestle.metadata" -}}
name: {{ .Release.Name }}
labels:
  {{- include "trestle.selector" . | nindent 2 }}
  app.kubernetes.io/part-of: trestle
  app.kubernetes.io/version: {{ .Chart.AppVersion | quote }}
{{- end }}

{{- define "trestle.port" }}{{ regexFind "[0-9]+$" . }}{{ end }}

{{/* The service's file as the pod gets it. Anything that would be unsafe in a pod stops the installation. */}}
{{- define "trestle.config" }}
{{- $role := .Values.role }}
{{- $config := fromToml (required (printf "give the service's file with --set-file config=%s.toml" $role) .Values.config) }}
{{- with $config.Error }}{{ fail (printf "config is not TOML: %s" .) }}{{ end }}
{{- if not (dig "ops" "listen" "" $config) }}{{ fail "config needs [ops] listen, for the probes" }}{{ end }}
{{- if contains "\"pkcs11\":" (toJson $config) }}
  {{- fail "this chart takes no key in a hardware module: Kubernetes would offer a wrong PIN again until the module locks" }}
{{- end }}
{{- if and (gt (int .Values.replicas) 1) (not (and (eq $role "api") $config.data_dir)) (not (and (eq $role "gateway") $config.database)) }}
  {{- fail "replicas must be 1: only an API with a data_dir, and a gateway with a PostgreSQL database, can have more; install an API again for each database" }}
{{- end }}
{{- if $config.data_dir }}{{ $_ := set $config "data_dir" "/var/lib/trestle/data" }}{{ end }}
{{- range list $config $config.ops }}
  {{- if .listen }}{{ $_ := set . "listen" (print ":" (include "trestle.port" .listen)) }}{{ end }}
{{- end }}
{{- toToml $config }}
{{- end }}
