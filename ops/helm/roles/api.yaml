# Replicas of the API and the web app.
role: api
replicas: 2
storage: 100Gi # each replica's index, unless the file names a database
resources:
  requests: {cpu: 2, memory: 1Gi}
  limits: {memory: 4Gi}
