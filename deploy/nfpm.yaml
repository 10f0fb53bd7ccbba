name: fathom
version: ${VERSION}
version_schema: none
arch: ${ARCHITECTURE}
section: net
maintainer: Fathom maintainers <maintainers@fathom.example>
description: Control plane, gateways and host agents for private tenant networks
contents:
  - {src: dist/root/, dst: /, type: tree}
scripts:
  postinstall: deploy/postinstall.sh
