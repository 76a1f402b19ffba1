# One third of a gateway: a replica, a PostgreSQL server under Patroni, and a member of etcd. Run it on each of three machines.
# docs/containers.md has the steps. etcd asks for no password, so the three need a private network.
name: trestle-gateway
include:
  - ${TRESTLE_HOME:?set TRESTLE_HOME to the folder that holds the services' folders}/gateway/gateway.compose.yaml

# These are the versions that the tests fail over.
x-database: &database
  build:
    context: .
    dockerfile_inline: |
      FROM debian:bookworm-slim
      RUN apt-get update && apt-get install -y --no-install-recommends postgresql-15 patroni python3-etcd etcd-server \
          && rm -rf /var/lib/apt/lists/* /var/lib/postgresql/15
  network_mode: host
  init: true
  restart: unless-stopped
  security_opt: ["no-new-privileges:true"]
  logging: {driver: local}

services:
  etcd:
    <<: *database
    user: etcd
    command:
      - etcd
      - --enable-v2
      - --data-dir=/var/lib/etcd/trestle
      - --name=${THIS_HOST:?set THIS_HOST to this machine's private IP address}
      - --listen-client-urls=http://${THIS_HOST}:2379
      - --advertise-client-urls=http://${THIS_HOST}:2379
      - --listen-peer-urls=http://${THIS_HOST}:2380
      - --initial-advertise-peer-urls=http://${THIS_HOST}:2380
      - --initial-cluster=${HOST1:?set HOST1 to HOST3 to the three addresses}=http://${HOST1}:2380,${HOST2:?}=http://${HOST2}:2380,${HOST3:?}=http://${HOST3}:2380
    volumes:
      - {type: volume, source: etcd, target: /var/lib/etcd}

  postgres:
    <<: *database
    user: postgres
    group_add: ["${TRESTLE_GROUP:?set TRESTLE_GROUP to the number of the group that may read gateway.patroni.yml}"]
    command: [patroni, /etc/patroni.yml]
    depends_on: [etcd]
    shm_size: 1gb
    stop_grace_period: 2m
    volumes:
      - {type: bind, source: "${TRESTLE_HOME}/gateway.patroni.yml", target: /etc/patroni.yml, read_only: true}
      - {type: volume, source: postgres, target: /var/lib/postgresql}

volumes:
  etcd:
  postgres:
