#!/usr/bin/env bash
# Prints the directory that has the program fathom of the previous release, against which upgrades are tested.
# That is FATHOM_PREVIOUS_RELEASE_DIRECTORY if it is set. Otherwise the first call builds it from the git history.
set -euo pipefail
commit=03af52c4

if [[ -n ${FATHOM_PREVIOUS_RELEASE_DIRECTORY:-} ]]; then
  exec realpath --canonicalize-existing "$FATHOM_PREVIOUS_RELEASE_DIRECTORY"
fi
cd "$(dirname "$0")/../.."
output_directory=$PWD/bin/release-$commit
mkdir -p "$output_directory"

# Concurrent test packages wait for one build.
exec 9>"$output_directory/lock"
flock 9
if [[ ! -x $output_directory/fathom ]]; then
  if ! git cat-file -e "$commit^{commit}"; then
    echo "error: the git history lacks commit $commit; run 'git fetch --unshallow', or set FATHOM_PREVIOUS_RELEASE_DIRECTORY" >&2
    exit 1
  fi
  source_directory=$(mktemp -d)
  trap 'rm -rf "$source_directory"' EXIT
  git archive "$commit" | tar --extract --directory "$source_directory"
  # With -trimpath, the build cache does not depend on source_directory. The tests limit GOMAXPROCS for their daemons.
  CGO_ENABLED=0 GOMAXPROCS='' go build -C "$source_directory" -trimpath -buildvcs=false \
    -ldflags "-X fathom.example/fathom/internal/model/feature.packageVersion=$commit" \
    -o "$output_directory/fathom.partial" ./cmd/fathom
  mv "$output_directory/fathom.partial" "$output_directory/fathom"
fi
echo "$output_directory"
