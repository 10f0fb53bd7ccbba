#!/usr/bin/env bash
# Usage: test/setup.sh [DEBIAN_PACKAGE...]
# Installs the missing programs that the tests run, and the named packages. It changes the system only as root, because
# the tests that need those programs are skipped otherwise.
set -euo pipefail
cd "$(dirname "$0")/.."

packages=(util-linux mount e2fsprogs iproute2 iputils-ping nftables ethtool curl iperf3 tshark busybox udhcpc isc-dhcp-client bird2 procps
  bind9-dnsutils unbound dnsmasq-base keepalived "$@")
if ((EUID == 0)) && command -v apt-get >/dev/null; then
  installed_count=$(dpkg-query --show --showformat '${db:Status-Status}\n' "${packages[@]}" 2>/dev/null | grep -cx installed || true)
  if ((installed_count < ${#packages[@]})); then
    apt-get update -q
    DEBIAN_FRONTEND=noninteractive apt-get install -y -q --no-install-recommends "${packages[@]}"
  fi
elif ((EUID == 0)); then
  echo "warning: apt-get is missing; the tests need the programs of these Debian packages: ${packages[*]}" >&2
fi

# Debian has no OpenTofu. Without it the Terraform provider's tests are skipped.
if [[ ! -x bin/opentofu/bin/tofu ]] && ! command -v tofu >/dev/null && command -v micromamba >/dev/null; then
  micromamba create --yes --quiet --prefix "$PWD/bin/opentofu" --channel conda-forge opentofu
fi

go mod download
