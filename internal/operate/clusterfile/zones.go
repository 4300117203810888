package clusterfile

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
)

// CheckZone says what is wrong with a zone's name. An empty one stands for no zone.
func CheckZone(zone string) error {
	if zone != "" && !plainName(zone) {
		return fmt.Errorf("zone %q must be letters, digits, dots, colons, dashes and underscores", zone)
	}
	return nil
}

// CutZone splits "alpha@east". The zone is empty if there is no "@".
func CutZone(text string) (host, zone string, _ error) {
	host, zone, found := strings.Cut(text, "@")
	lacksAPart := host == "" || zone == ""
	if found && lacksAPart {
		return "", "", fmt.Errorf("%q is not like alpha@east", text)
	}
	return host, zone, CheckZone(zone)
}

func checkOneZoneAHost(members []member.Member) error {
	zones := map[string]string{}
	for _, m := range members {
		if zone, seen := zones[m.Host]; seen && zone != m.Zone {
			return fmt.Errorf("the nodes of host %s must have one zone, not %q and %q", m.Host, zone, m.Zone)
		}
		zones[m.Host] = m.Zone
	}
	return nil
}

// DealZones deals the hosts in turn to the zones z1 to z<zones>.
func (f *File) DealZones(zones int) (zoneOfHost map[string]string, _ error) {
	hosts := f.Hosts()
	if zones < 1 || zones > len(hosts) {
		return nil, fmt.Errorf("%d hosts make from 1 to %[1]d zones, not %[2]d", len(hosts), zones)
	}
	zoneOfHost = map[string]string{}
	for i, host := range hosts {
		zoneOfHost[host] = "z" + strconv.Itoa(i%zones+1)
	}
	return zoneOfHost, nil
}
