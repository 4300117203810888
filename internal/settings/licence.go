package settings

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/serve/drm"
	"github.com/wick-cluster/wick/internal/serve/origin"
)

// An item of LicenceServer is SYSTEM=URL. The URL may hold a token, so no error quotes it.

// pageSystems leaves out FairPlay, which needs a certificate, and a form of request that differs from vendor to vendor.
var pageSystems = []drm.System{drm.Widevine, drm.PlayReady, drm.ClearKey}

// policySite matches the origins that a Content-Security-Policy can name. Any other character could add to the policy.
var policySite = regexp.MustCompile(`^https?://[a-z0-9-]+(\.[a-z0-9-]+)*(:[1-9]\d{0,4})?$`)

func parseLicenceServer(text string) (string, error) {
	system, address, _ := strings.Cut(text, "=")
	if !slices.Contains(pageSystems, drm.System(system)) {
		return "", errors.New("takes widevine=URL, playready=URL or clearkey=URL, or none")
	}
	if _, ok := siteOf(address); !ok {
		return "", fmt.Errorf("needs a URL such as %s=https://licence.example.com/path, with a host's name or IPv4 address, and no user", system)
	}
	return text, nil
}

func siteOf(address string) (site string, ok bool) {
	u, err := url.Parse(address)
	if err != nil || u.User != nil {
		return "", false
	}
	site, ok = origin.ParseOrigin(u.Scheme + "://" + u.Host)
	return site, ok && policySite.MatchString(site)
}

func onePerSystem(items []string) error {
	for i, item := range items[1:] {
		if system, _, _ := strings.Cut(item, "="); strings.HasPrefix(items[i], system+"=") {
			return fmt.Errorf("takes only one URL for %s", system)
		}
	}
	return nil
}

// LicenceSites lists the origins of the licence servers, which the page may call.
func (a *Acting) LicenceSites() (sites []string) {
	for _, item := range a.values[LicenceServer].Items() {
		_, address, _ := strings.Cut(item, "=")
		if site, ok := siteOf(address); ok && !slices.Contains(sites, site) {
			sites = append(sites, site)
		}
	}
	return sites
}
