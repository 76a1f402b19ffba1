# A monitor. Its key has one owner, so it has one pod.
role: monitor
replicas: 1
storage: 10Gi # evidence and progress
resources:
  requests: {cpu: 500m, memory: 512Mi}
  limits: {memory: 2Gi}
