package roster

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// The membership has the zones that act, but no backup or disk has the membership. So a change of zones is first a
// decision in the ledger, which those do keep, and the coordinator makes the membership follow it. Otherwise a
// cluster that went back to snapshots would lose its zones, and save both copies in one without a word.

// SetZones puts each host of the map in its zone, or in none if that is empty.
func (r *Roster) SetZones(ctx context.Context, zoneOfHost map[string]string) error {
	_, err := r.ask(ctx, change{Action: setZones, Zones: zoneOfHost})
	return err
}

func (r *Roster) decideZones(ctx context.Context, c change, s state) (outcome, error) {
	cmd := ledger.Command{Since: c.Since, AfterUpgrade: true} // a partition may have held this change up
	for _, host := range slices.Sorted(maps.Keys(c.Zones)) {
		onHost := s.idsOn(host)
		if len(onHost) == 0 {
			return outcome{Refusal: refuse(`no member is on host %q: "wick status --all" lists the hosts`, host)}, nil
		}
		if err := clusterfile.CheckZone(c.Zones[host]); err != nil {
			return outcome{Refusal: Refusal(err.Error())}, nil
		}
		decision := fmt.Appendf(nil, "%s@%s", slices.Max(onHost), c.Zones[host])
		cmd.Settings = append(cmd.Settings, ledger.Setting{Name: ledger.ZonePrefix + host, Value: decision})
	}
	if err := r.commitInOrder(ctx, cmd); err != nil {
		return verdict(err)
	}
	return outcome{}, r.changeZones(ctx, s, c.Zones)
}

func (r *Roster) changeZones(ctx context.Context, s state, zoneOfHost map[string]string) error {
	if slices.Equal(member.InZones(s.members, zoneOfHost), s.members) {
		return nil
	}
	return r.Consensus.SetZones(ctx, zoneOfHost)
}

// misplacedHosts gives the decided zone of each host that the membership has in another.
//
// A decision names the newest node that its host then had. If the host has only later ones, it has left and joined
// again, perhaps in another zone.
func (r *Roster) misplacedHosts(s state) map[string]string {
	zoneOfHost := map[string]string{}
	for _, m := range s.members {
		decision, _ := r.Ledger.Setting(ledger.ZonePrefix + m.Host)
		id, zone, _ := strings.Cut(string(decision), "@")
		if newest, err := member.ParseID(id); err == nil && m.ID <= newest && m.Zone != zone {
			zoneOfHost[m.Host] = zone
		}
	}
	return zoneOfHost
}

func (s state) idsOn(host string) (ids []member.ID) {
	for _, m := range s.members {
		if m.Host == host {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// placeInZone gives a newcomer the zone of its host. A new host must name its own if all others have one,
// since a segment with a copy there would not be known to outlive any zone.
func (s state) placeInZone(newcomer member.Member) (member.Member, Refusal) {
	allHaveZones := len(s.members) > 0
	for _, m := range s.members {
		allHaveZones = allHaveZones && m.Zone != ""
		if m.Host != newcomer.Host {
			continue
		}
		if newcomer.Zone != "" && newcomer.Zone != m.Zone {
			return newcomer, refuse(`host %s is not in zone %s: leave out --zone, or first run "wick zone set %[1]s@%[2]s"`, m.Host, newcomer.Zone)
		}
		newcomer.Zone = m.Zone
		return newcomer, ""
	}
	if allHaveZones && newcomer.Zone == "" {
		return newcomer, refuse("every host has a zone, so give that of %s with --zone: the cluster has %s", newcomer.Host, strings.Join(member.Zones(s.members), ", "))
	}
	return newcomer, ""
}
