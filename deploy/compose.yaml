# Three zones of one node each, on one machine. See docs/operations/containers.md.
#
#     ./make-secrets secrets edkv "" a0 b0 c0
#     docker compose up -d
#     docker compose run --rm init      # only the first time

name: edkv

x-container: &container
  image: edkv:0.2.0
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  configs:
    - { source: cluster, target: /etc/edkv/cluster.toml }

x-node: &node
  <<: *container
  restart: unless-stopped
  # SIGTERM hands over the node's shards, and gives up by itself when nothing moves. To kill it earlier would lose puts.
  stop_grace_period: 10m
  # The node takes three quarters of this as its `max_memory`.
  mem_limit: 2g
  ulimits:
    core: 0
  environment:
    # Not on the data's volume: the node remembers here that it has had one.
    EDKV_STATE_DIR: /var/lib/edkv-machine
    EDKV_PASSWORD_FILE: /run/secrets/password
    EDKV_ADMIN_PASSWORD_FILE: /run/secrets/admin-password
    EDKV_TLS_CERT: /run/secrets/node.pem
    EDKV_TLS_KEY: /run/secrets/node.key
    EDKV_PEER_CERT: /run/secrets/node.pem
    EDKV_PEER_KEY: /run/secrets/node.key
    EDKV_PEER_CA: /run/secrets/ca.pem
    # For `docker compose exec a0 edkv status`.
    EDKV_ADDR: a0:7000,b0:7000,c0:7000
    EDKV_TLS_CA: /run/secrets/ca.pem

services:
  a0:
    <<: *node
    command: [serve, --cluster=/etc/edkv/cluster.toml, --node=a0, --data=/var/lib/edkv/data, --runtime-dir=/dev/shm/edkv]
    volumes: ["a0:/var/lib/edkv", "a0-machine:/var/lib/edkv-machine"]
    secrets:
      - password
      - admin-password
      - ca.pem
      - { source: a0.pem, target: node.pem }
      - { source: a0.key, target: node.key }
  b0:
    <<: *node
    command: [serve, --cluster=/etc/edkv/cluster.toml, --node=b0, --data=/var/lib/edkv/data, --runtime-dir=/dev/shm/edkv]
    volumes: ["b0:/var/lib/edkv", "b0-machine:/var/lib/edkv-machine"]
    secrets:
      - password
      - admin-password
      - ca.pem
      - { source: b0.pem, target: node.pem }
      - { source: b0.key, target: node.key }
  c0:
    <<: *node
    command: [serve, --cluster=/etc/edkv/cluster.toml, --node=c0, --data=/var/lib/edkv/data, --runtime-dir=/dev/shm/edkv]
    volumes: ["c0:/var/lib/edkv", "c0-machine:/var/lib/edkv-machine"]
    secrets:
      - password
      - admin-password
      - ca.pem
      - { source: c0.pem, target: node.pem }
      - { source: c0.key, target: node.key }
  # The profile keeps this out of `docker compose up`, which would otherwise make a new, empty cluster if the volumes were missing.
  init:
    <<: *container
    command: [init, --cluster=/etc/edkv/cluster.toml]
    # Off by default, for the reason above. It makes the cluster. No gain was measured. Run it once, at the first
    # deployment. See journal/bugs/146-an-init-over-unmounted-volumes.md.
    profiles: [init]
    depends_on: [a0, b0, c0]
    environment:
      EDKV_PASSWORD_FILE: /run/secrets/admin-password
      EDKV_TLS_CA: /run/secrets/ca.pem
    secrets: [admin-password, ca.pem]

configs:
  cluster: { file: compose-cluster.toml }

secrets:
  password: { file: secrets/password }
  admin-password: { file: secrets/admin-password }
  ca.pem: { file: secrets/ca.pem }
  a0.pem: { file: secrets/a0.pem }
  a0.key: { file: secrets/a0.key }
  b0.pem: { file: secrets/b0.pem }
  b0.key: { file: secrets/b0.key }
  c0.pem: { file: secrets/c0.pem }
  c0.key: { file: secrets/c0.key }

volumes:
  a0:
  b0:
  c0:
  a0-machine:
  b0-machine:
  c0-machine:
