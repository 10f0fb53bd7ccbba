#!/bin/sh
# An upgrade leaves the units running. Data and credentials stay in any case.
set -e
if [ "$1" = remove ] && [ -z "$DPKG_ROOT" ] && [ -d /run/systemd/system ]; then
  systemctl disable --now fathom-agent fathom-frontend fathom-gateway fathom-controller
fi
