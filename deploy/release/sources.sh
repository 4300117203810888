#!/usr/bin/env bash
# Fetches the sources of wick-encoder's libraries into a folder, and checks them.
#
# They are Debian 12's source packages, with its security patches, because earlier releases loaded
# those libraries and their titles must keep their bytes. sources.sha256 pins each package's .dsc
# file, which pins its tarballs in turn. Nothing is fetched if the folder already has them, so once
# Debian has replaced a version, unpack a release's sources archive there.
#
# Usage: deploy/release/sources.sh FOLDER
set -euo pipefail
pins=$(realpath "$(dirname "$0")/sources.sha256")
mkdir -p "${1:?usage: deploy/release/sources.sh FOLDER}"
cd "$1"

# checksums lists every file that the build reads, in sha256sum's format.
checksums() {
	cat "$pins"
	while read -r _ dsc; do
		awk '/^[^ ]/ { listed = /^Checksums-Sha256:/; next } listed && NF == 3 { print $1 "  " $3 }' "$dsc"
	done <"$pins"
}

check() { checksums | sha256sum --check --quiet; }

# fetch asks this machine's own Debian mirrors, and leaves apt's settings and lists as they are.
fetch() {
	state=$(mktemp -d)
	trap 'rm -rf "$state"' EXIT
	mkdir -p "$state/lists/partial"
	# shellcheck disable=SC2016 # the fields are apt's
	apt-get indextargets --no-release-info --format '$(REPO_URI) $(RELEASE)' | grep -E ' bookworm(-security)?$' | sort -u |
		sed 's/.*/deb-src & main/' >"$state/sources.list"
	local apt=(apt-get -qq -o "Dir::Etc::SourceList=$state/sources.list" -o Dir::Etc::SourceParts=-
		-o "Dir::State::Lists=$state/lists" -o "Dir::Cache=$state")
	"${apt[@]}" update
	sed -E 's/.*  ([^_]+)_.*/\1/' "$pins" | xargs "${apt[@]}" source --only-source --download-only >/dev/null
}

if check &>/dev/null; then
	exit 0
fi
fetch
if ! check; then
	echo "Debian no longer offers the pinned sources. Unpack an earlier release's sources archive into $PWD, or update $pins." >&2
	exit 1
fi
