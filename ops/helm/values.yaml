
image:
  repository: "" # where you pushed the release's image, such as registry.example/trestle
  tag: ""        # the chart's own release, unless you name another
  digest: ""     # sha256:..., in place of the tag. The image can read the key, so pin it
  pullSecrets: []

# The service's file, as `trestle init` wrote it and you filled it in: --set-file config=ROLE.toml
# The chart sets its data folder, and makes it listen on every address of the pod.
config: ""
# Other files that it names, by file name: --set-file 'files.deployment\.toml=deployment.toml'
files: {}

# Secrets that you made. The files of the first are put beside the service's file, and the second becomes its environment.
secretFiles: ""
secretEnvironment: ""

# How many pods a node's drain may take at once. With 0, a drain waits for a person.
maxUnavailable: 1
storageClass: ""
serviceType: ClusterIP
serviceAccount: "" # one that may use your KMS
nodeSelector: {}
tolerations: []
podAnnotations: {}
