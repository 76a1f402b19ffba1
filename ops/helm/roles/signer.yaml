# A signer. Its key has one owner, so it has one pod.
role: signer
replicas: 1
storage: 20Gi # the record of what it has signed
resources:
  requests: {cpu: 500m, memory: 512Mi}
  limits: {memory: 1Gi}
