package local

import (
	"context"
	"fmt"

	"github.com/wick-cluster/wick/internal/cluster/member"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// dealZones puts the hosts in as many zones as the operator has asked for, unless they are.
func (m *machine) dealZones() error {
	if m.Shape.Zones == nil || *m.Shape.Zones == len(member.Zones(m.cluster.Members)) {
		return nil
	}
	isNew := !exists(m.ClusterFile)
	canTellCluster := m.Host == "" && !m.NoStart
	if !isNew && !canTellCluster {
		return fmt.Errorf(`the cluster of %s does not have --zones %d: leave the flag out, and run "wick zone set HOST@ZONE..."`, m.ClusterFile, *m.Shape.Zones)
	}
	zoneOfHost, err := m.cluster.DealZones(*m.Shape.Zones)
	if err != nil {
		return err
	}
	m.cluster.Members = member.InZones(m.cluster.Members, zoneOfHost)
	m.rezones = !isNew
	return nil
}

// settleZones tells an existing cluster of the zones that this run has dealt. The file is written last, so that a run
// that is cut short leaves the work to the next.
func (m *machine) settleZones(ctx context.Context, client *api.Client, running []Node) error {
	if !m.rezones {
		return nil
	}
	zoneOfHost := map[string]string{}
	for _, node := range running {
		zoneOfHost[node.Host] = node.Zone
	}
	if err := client.SetZones(ctx, zoneOfHost); err != nil {
		return fmt.Errorf("put the hosts in zones: %w", err)
	}
	return m.cluster.Save(m.ClusterFile)
}
