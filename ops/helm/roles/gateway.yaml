# Replicas of a gateway. More than one need PostgreSQL.
role: gateway
replicas: 3
storage: 100Gi # only if the file names no database
resources:
  requests: {cpu: 2, memory: 2Gi}
  limits: {memory: 4Gi}
