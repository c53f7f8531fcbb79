name: release
objects: 2
replicas: 4
domains: 5
port: 23910
clients:
  - {name: prescriber, roles: [register]}
  - {name: pharmacy, count: 2}
  - {name: closed-branch}
