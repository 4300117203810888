# shellcheck shell=bash

# install_packages NAME... installs Debian packages, unless all of them are there. It leaves those that are there
# at their versions, unless a new one needs a later.
install_packages() {
	if dpkg-query --show --showformat '${db:Status-Status}\n' "$@" 2>&1 | awk '$0 != "installed" { exit 1 }'; then
		return
	fi
	local root=(env DEBIAN_FRONTEND=noninteractive)
	((EUID == 0)) || root=(sudo "${root[@]}")
	"${root[@]}" apt-get update -qq
	"${root[@]}" apt-get install -qq --no-install-recommends --no-upgrade "$@"
}
