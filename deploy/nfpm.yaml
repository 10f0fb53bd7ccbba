name: fathom
version: ${VERSION}
version_schema: none
arch: ${ARCHITECTURE}
section: net
maintainer: Fathom maintainers <maintainers@fathom.example>
description: |
  Control plane, gateways and host agents for private tenant networks
  Fathom connects the virtual machines and containers of each tenant through a
  private network with subnets, routes and a stateful firewall. This package has
  every role, the command-line client and the CNI plugin.
contents:
  - {src: dist/root/, dst: /, type: tree}
scripts:
  postinstall: deploy/postinstall.sh
  preremove: deploy/preremove.sh
