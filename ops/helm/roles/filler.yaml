# A filler. Its key has one owner, so it has one pod.
role: filler
replicas: 1
storage: "" # it keeps nothing
resources:
  requests: {cpu: 500m, memory: 512Mi}
  limits: {memory: 1Gi}
