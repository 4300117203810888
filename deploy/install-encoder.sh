#!/usr/bin/env bash
# Builds wick-encoder from this checkout with the libraries of Debian or Ubuntu, and puts it where
# `go install` puts wick. A release archive needs none of this, since its encoder has its own libraries.
set -euo pipefail
cd "$(dirname "$0")/.."
source deploy/release/packages.sh

install_packages gcc libc6-dev pkg-config libavfilter-dev libavformat-dev libswscale-dev libx264-dev libsvtav1enc-dev
CGO_ENABLED=1 go install -tags libav ./cmd/wick-encoder
program=$(go list -tags libav -f '{{.Target}}' ./cmd/wick-encoder)
echo "$program is ready, as the build $("$program" build)"
echo "The prepared ladders that it makes:"
"$program" forms
