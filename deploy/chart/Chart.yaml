apiVersion: v2
name: wick
description: A just-in-time transcoding cluster
# The members sleep before they stop, and the image has no program for that.
kubeVersion: ">=1.30.0-0"
# deploy/release.sh sets both to the release's.
version: 0.0.0
appVersion: 0.0.0
