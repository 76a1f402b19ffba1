# A coordinator. Its key has one owner, so install the chart again, with another key, for the standby.
role: coordinator
replicas: 1
storage: "" # it keeps nothing
resources:
  requests: {cpu: 1, memory: 512Mi}
  limits: {memory: 2Gi}
