#!/usr/bin/env bash
# Builds the static binary, the Debian package and their checksums. GOARCH selects amd64 or arm64.
set -euo pipefail
umask 022

if (($# < 1 || $# > 2)) || [[ ! $1 =~ ^v?[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.]+)?$ ]]; then
  echo "usage: $0 VERSION [OUTPUT_DIRECTORY], with a VERSION such as 1.4.0 or 1.4.0-rc.1" >&2
  exit 2
fi
version=${1#v}
output_directory=$(realpath -m "${2:-dist}")
cd "$(dirname "$0")/.."
architecture=$(go env GOARCH)
binary_name=haystore-$version-linux-$architecture
package_version=${version/-/\~} # dpkg sorts "~" before the release
package_name=haystore_${package_version}_$architecture.deb
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

CGO_ENABLED=0 GOOS=linux go build -trimpath -ldflags "-X github.com/mipic/haystore/internal/cluster.releaseName=v$version" \
  -o "$output_directory/$binary_name" ./cmd/haystore

root=$work_directory/root
install -D "$output_directory/$binary_name" "$root/usr/bin/haystore"
install -D -t "$root/DEBIAN" deploy/debian/{postinst,prerm}
install -D -m 644 deploy/debian/sysusers.conf "$root/usr/lib/sysusers.d/haystore.conf"
install -D -m 644 -t "$root/usr/share/haystore" deploy/{alerts.yaml,prometheus.yaml,dashboard.json,haproxy.cfg,nginx.conf,cdn-nginx.conf,cdn-routing-nginx.conf}
sed "s/@VERSION@/$package_version/; s/@ARCHITECTURE@/$architecture/" deploy/debian/control >"$root/DEBIAN/control"

# The units are those of "haystore init", which do not depend on the cluster.
haystore=("$output_directory/$binary_name")
[[ $architecture == $(go env GOHOSTARCH) ]] || haystore=(env -u GOARCH go run ./cmd/haystore)
"${haystore[@]}" init --dir "$work_directory/cluster" \
  --directory-a a1:9101,a2:9101,a3:9101,a4:9101,a5:9101 --directory-b b1:9101,b2:9101,b3:9101,b4:9101,b5:9101 >/dev/null
mkdir -p "$root/usr/lib/systemd/system"
for unit in "$work_directory"/cluster/site-a/*/haystore-*.service; do
  sed '/^# Install as /d; s|/usr/local/bin/|/usr/bin/|' "$unit" >"$root/usr/lib/systemd/system/${unit##*/}"
done

dpkg-deb --root-owner-group -Zgzip -z6 --build "$root" "$output_directory/$package_name" >/dev/null
cd "$output_directory"
sha256sum haystore-"$version"-linux-* haystore_"$package_version"_*.deb | tee SHA256SUMS
