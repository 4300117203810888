package settings

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func licenceSites(given ...string) ([]string, error) {
	d, err := Find(LicenceServer)
	if err != nil {
		return nil, err
	}
	value, err := d.Parse(given...)
	return (&Acting{values: map[Name]Value{LicenceServer: value}}).LicenceSites(), err
}

func TestLicenceServersGiveTheirSites(t *testing.T) {
	sites, err := licenceSites("widevine=https://DRM.example.com:443/wv?token=a,b", "playready=https://drm.example.com/pr", "clearkey=http://127.0.0.1:9000")
	require.NoError(t, err)
	require.Equal(t, []string{"http://127.0.0.1:9000", "https://drm.example.com"}, sites)
	sites, err = licenceSites("none")
	require.NoError(t, err)
	require.Empty(t, sites)
}

func TestAWrongLicenceServerIsRefusedWithoutItsToken(t *testing.T) {
	for given, cause := range map[string]string{
		"https://example.com/?token=hunter2":                                    "takes widevine=URL",
		"fairplay=https://example.com/hunter2":                                  "takes widevine=URL",
		"widevine=example.com/hunter2":                                          "needs a URL",
		"widevine=https://me:hunter2@example.com":                               "needs a URL",
		"widevine=https://*.example.com/hunter2":                                "needs a URL",
		"widevine=https://example.com;img-src/hunter2":                          "needs a URL",
		"clearkey=https://example.com/a clearkey=https://example.com/b?hunter2": "only one URL for clearkey",
	} {
		_, err := licenceSites(strings.Fields(given)...)
		require.ErrorContains(t, err, cause, given)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func FuzzALicenceServerAddsOneSiteToAPolicy(f *testing.F) {
	f.Add("widevine=https://drm.example.com:8443/path?a=b")
	f.Add(`clearkey=http://a"b,c/`)
	f.Fuzz(func(t *testing.T, given string) {
		if sites, err := licenceSites(given); err == nil && given != string(None) {
			require.Len(t, sites, 1)
			require.False(t, strings.ContainsAny(sites[0], " \t\r\n;,*'\"<>&"), sites[0])
		}
	})
}
