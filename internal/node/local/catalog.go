package local

import (
	"context"
	"errors"
	"fmt"

	"github.com/wick-cluster/wick/internal/operate/api"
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
