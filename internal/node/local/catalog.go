package local

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/sleep"
)

// importCatalog fails only for a cluster that has never had titles. One that has is never kept from
// serving them, or from taking its backup, by what has become of the files since.
func (m *machine) importCatalog(ctx context.Context, client *api.Client) error {
	cluster, err := client.Cluster(ctx)
	if err != nil {
		return err
	}
	catalog, serves := *m.Catalog, cluster.Titles > 0 || cluster.Recovered
	catalog.SkipBad = catalog.SkipBad || serves
	catalog.Defaults = true // a start is no decision
	result, err := client.Import(ctx, catalog, m.Progress)
	if err == nil && m.Imported != nil {
		m.Imported(result)
	}
	switch {
	case err != nil && serves:
		fmt.Fprintf(m.Notes, "The cluster serves the titles that it has, but the import failed: %v\n", err)
		return nil
	case err == nil && !serves && result.Added+result.Updated+result.Unchanged == 0:
		return errors.New("every title was left out")
	}
	return err
}

// A recovered cluster imports nothing until it has its backup: the catalogue may be older than that.
const (
	// reopenPatience covers the moment for which a cluster waits even when "wick recover" was told of no backup.
	reopenPatience = 3 * time.Second
	restorePoll    = 250 * time.Millisecond
)

// ask takes the token afresh, since a restore may change it.
func (m *machine) ask(ctx context.Context, node Node) (client *api.Client, awaitsRestore bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	token, err := m.cluster.CurrentToken(ctx, node.URL)
	if err != nil {
		return nil, false, err
	}
	client = m.cluster.Client(node.URL, token)
	defer client.HTTP.CloseIdleConnections()
	cluster, err := client.Cluster(ctx)
	client.Patience = patience
	return client, cluster.AwaitsRestore, err
}

func (m *machine) waitsForBackup(ctx context.Context, node Node) bool {
	for began := time.Now(); ; {
		if _, waits, _ := m.ask(ctx, node); !waits || time.Since(began) > reopenPatience || !sleep.For(ctx, restorePoll) {
			return waits
		}
	}
}

func (m *machine) importAfterRestore(ctx context.Context, nodes []Node) error {
	fmt.Fprintln(m.Notes, "The catalogue will be imported once the cluster no longer waits for its backup.")
	for i := 0; sleep.For(ctx, restorePoll); i++ {
		client, waits, err := m.ask(ctx, nodes[i%len(nodes)])
		if err != nil || waits {
			continue
		}
		if err := m.importCatalog(ctx, client); err != nil {
			fmt.Fprintf(m.Notes, "The import failed: %v\n", err)
		}
		break
	}
	return nil
}
