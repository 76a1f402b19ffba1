# An operator's signer, monitor and coordinator, with a Prometheus that watches them. docs/containers.md has the steps.
# Each service has a folder of its own in $TRESTLE_HOME, with the file that `trestle init compose` wrote.
# Remove a service that you do not run, here and in prometheus.yml.
name: trestle-operator
include:
  - ${TRESTLE_HOME:?set TRESTLE_HOME to the folder that holds the services' folders}/signer/signer.compose.yaml
  - ${TRESTLE_HOME}/monitor/monitor.compose.yaml
  - ${TRESTLE_HOME}/coordinator/coordinator.compose.yaml

services:
  prometheus:
    image: prom/prometheus:v3.5.0
    command: [--config.file=/etc/prometheus/prometheus.yml, --storage.tsdb.path=/prometheus, --web.listen-address=127.0.0.1:9090]
    network_mode: host
    restart: unless-stopped
    volumes:
      - {type: bind, source: ../prometheus, target: /etc/prometheus, read_only: true}
      - {type: volume, source: prometheus, target: /prometheus}
    read_only: true
    cap_drop: [ALL]
    security_opt: ["no-new-privileges:true"]
    logging: {driver: local}

volumes:
  prometheus:
