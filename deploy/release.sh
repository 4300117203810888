#!/usr/bin/env bash
# Builds a release into dist/: an archive for each processor, an OCI image, the sources of
# wick-encoder, and their checksums. Both programs are static, so they run on any Linux.
#
# Run it on Debian 12, whose compiler and C library made the bytes of earlier releases' titles.
# It installs the tools that are missing. The compiled libraries are kept in ~/.cache/wick-release.
#
# Usage: deploy/release.sh [--no-image] VERSION [linux/amd64] [linux/arm64]
set -euo pipefail
cd "$(dirname "$0")/.."
source deploy/release/packages.sh

fail() {
	echo "$1" >&2
	exit 1
}

with_image=true
if [[ ${1-} == --no-image ]]; then
	with_image=false
	shift
fi
version=${1:?usage: deploy/release.sh [--no-image] VERSION [linux/amd64] [linux/arm64]}
shift
(($#)) || set -- linux/amd64 linux/arm64
[[ $version =~ ^v[0-9]+\.[0-9]+\.[0-9]+(-[0-9A-Za-z.]+)?$ ]] || fail "the version must look like v1.2.3"
grep -qx VERSION_CODENAME=bookworm /etc/os-release || fail "build releases on Debian 12, or in a container of it"

declare -A triplets=([linux/amd64]=x86_64-linux-gnu [linux/arm64]=aarch64-linux-gnu)
tools=(ca-certificates cmake dpkg-dev g++ make meson nasm pkg-config)
if $with_image; then
	tools+=(buildah)
fi
for platform; do
	[[ -v triplets[$platform] ]] || fail "$platform is neither linux/amd64 nor linux/arm64"
	if [[ $platform != "linux/$(go env GOHOSTARCH)" ]]; then
		tools+=("g++-${triplets[$platform]/_/-}")
	fi
done
install_packages "${tools[@]}"

release=wick_${version#v}
cache=$(realpath --canonicalize-missing "${XDG_CACHE_HOME:-$HOME/.cache}/wick-release")
committed=$(git log -1 --format=%ct)
stage=$(mktemp -d)
trap 'rm -rf "$stage"' EXIT
umask 022
mkdir -p dist

# build_libraries TRIPLET sets $libraries to a folder that has them.
build_libraries() {
	local inputs
	inputs=$("$1-gcc" --version | cat - deploy/release/{sources.sha256,libraries.sh} | sha256sum | cut -c 1-12)
	libraries=$cache/$1-$inputs
	if [[ ! -e $libraries/complete ]]; then
		echo "Compiling the libraries for $1, with a log in $libraries.log" >&2
		deploy/release/libraries.sh "$cache/sources" "$1" "$libraries" &>"$libraries.log" || fail "$(tail -n 20 "$libraries.log")"
		touch "$libraries/complete"
	fi
}

# build_programs PLATFORM FOLDER
build_programs() {
	local -x GOOS=linux GOARCH=${1#*/}
	CGO_ENABLED=0 go build -trimpath -ldflags "-s -w -X main.version=$version" -o "$2/wick" ./cmd/wick
	# The encoder has a malloc of its own, which calls the C library's. The linker keeps the first of the two.
	CGO_ENABLED=1 CC=${triplets[$1]}-gcc PKG_CONFIG_PATH='' PKG_CONFIG_LIBDIR=$libraries/lib/pkgconfig CGO_LDFLAGS=-L$libraries/lib \
		go build -trimpath -tags libav,netgo,osusergo -buildmode=pie -o "$2/wick-encoder" \
		-ldflags "-s -w -extldflags '-static-pie -Wl,--allow-multiple-definition'" ./cmd/wick-encoder
}

# print_licences NAME FOLDER
print_licences() {
	find "$2/" -maxdepth 1 -type f -regextype egrep -iregex '.*/(licen[cs]e|copying|copyright|notice|patents)[^/]*' | sort |
		while read -r file; do
			printf '==== %s: %s\n\n%s\n\n' "$1" "${file##*/}" "$(<"$file")"
		done
}

third_party_licences() {
	local folder
	echo "wick-encoder contains FFmpeg and x264, and may be passed on under the GNU GPL, version 3 or later."
	echo "Its source is ${release}_sources.tar.gz, which is published with this release."
	echo
	for folder in "$libraries"/licences/*; do
		print_licences "${folder##*/}" "$folder"
	done
	print_licences "the GNU C Library" /usr/share/doc/libc6
	print_licences "the image's root certificates" /usr/share/doc/ca-certificates
	print_licences Go "$(go env GOROOT)"
	print_licences hls.js internal/operate/page/hls.js
	CGO_ENABLED=1 go list -tags libav -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/... | sort -u |
		while read -r module folder; do
			print_licences "$module" "$folder"
		done
}

# pack NAME archives a folder of the stage. One commit always gives the same bytes.
pack() {
	tar --create --directory "$stage" --sort=name --owner=0 --group=0 --numeric-owner --mtime="@$committed" "$1" |
		gzip --no-name >"dist/$1.tar.gz"
	echo "dist/$1.tar.gz"
}

# With a store of its own and no RUN step, buildah needs no daemon or registry.
image() { buildah --root "$stage/images" --runroot "$stage/run" --storage-driver vfs "$@" >/dev/null; }

deploy/release/sources.sh "$cache/sources"
for platform; do
	name=${release}_${platform/\//_}
	folder=$stage/$name
	mkdir "$folder"
	build_libraries "${triplets[$platform]}"
	build_programs "$platform" "$folder"
	git ls-files -z LICENSE README.md CHANGELOG.md docs journal deploy ':!deploy/release*' ':!deploy/install-encoder.sh' |
		xargs -0 cp --parents -t "$folder"
	sed -i -E "s/^(version|appVersion): .*/\1: ${version#v}/" "$folder/deploy/chart/Chart.yaml"
	third_party_licences >"$folder/THIRD-PARTY-LICENSES"
	pack "$name"
	$with_image || continue

	# Debian's own roots, without any that this machine has added.
	cat /usr/share/ca-certificates/mozilla/*.crt >"$folder/ca-certificates.crt"
	image build --quiet --isolation chroot --platform "$platform" --manifest wick --timestamp "$committed" \
		--label "org.opencontainers.image.version=${version#v}" --file deploy/release/Containerfile "$folder"
done
if $with_image; then
	image manifest push --quiet --all wick "oci-archive:dist/${release}_image.tar:wick:${version#v}"
	echo "dist/${release}_image.tar"
fi

mkdir -p "$stage/${release}_sources"/{wick,libraries}
git ls-files -z | xargs -0 cp --parents -t "$stage/${release}_sources/wick"
go mod vendor -o "$stage/${release}_sources/wick/vendor"
cp "$cache"/sources/* "$stage/${release}_sources/libraries"
pack "${release}_sources"

cd dist
sha256sum "$release"_*.tar* >"${release}_checksums.txt"
