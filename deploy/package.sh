#!/usr/bin/env bash
# Builds dist/fathom_VERSION_ARCHITECTURE.deb and .tar.gz. GOARCH selects the architecture.
set -euo pipefail
cd "$(dirname "$0")/.."
umask 022

revision=$(TZ=UTC git log -1 --format=%cd+%h --date=format-local:%Y%m%d.%H%M%S 2>/dev/null || echo 0)
export VERSION=${VERSION:-0.$revision}
ARCHITECTURE=$(go env GOARCH)
export ARCHITECTURE
root=dist/root
rm -rf dist

CGO_ENABLED=0 go build -trimpath -ldflags="-s -w -X $(go list ./internal/model/feature).packageVersion=$VERSION" -o $root/usr/bin/ ./cmd/...
mkdir -p $root/opt/cni/bin $root/usr/share/{bash-completion/completions,zsh/vendor-completions,fish/vendor_completions.d,fathom}
ln -s /usr/bin/fathom-cni $root/opt/cni/bin/fathom-cni
install -D -m 644 -t $root/usr/lib/systemd/system deploy/systemd/*.service
install -D -m 644 deploy/systemd/fathom.sysusers $root/usr/lib/sysusers.d/fathom.conf
install -D -m 644 -t $root/usr/share/doc/fathom README.md CHANGELOG.md
install -m 644 deploy/copyright $root/usr/share/doc/fathom/
install -D -m 644 deploy/lintian-overrides $root/usr/share/lintian/overrides/fathom
gzip -9 --no-name >$root/usr/share/doc/fathom/changelog.gz <<END
fathom ($VERSION) unstable; urgency=medium

  * See CHANGELOG.md.

 -- $(sed -n 's/^maintainer: //p' deploy/nfpm.yaml)  $(git log -1 --format=%cD 2>/dev/null || date --rfc-email)
END
cp -r docs $root/usr/share/doc/fathom/
cp -r deploy/prometheus deploy/grafana $root/usr/share/fathom/

unset GOARCH
go run ./cmd/fathom completion bash >$root/usr/share/bash-completion/completions/fathom
go run ./cmd/fathom completion zsh >$root/usr/share/zsh/vendor-completions/_fathom
go run ./cmd/fathom completion fish >$root/usr/share/fish/vendor_completions.d/fathom.fish

tar --create --gzip --owner=0 --group=0 --file "dist/fathom_${VERSION}_$ARCHITECTURE.tar.gz" --directory $root opt usr
go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0 package --config deploy/nfpm.yaml --packager deb --target dist/
rm -r $root
