package backup

import "github.com/wick-cluster/wick/internal/ledger"

// addFolders tells a recovered ledger of the nodes' folders that only the backup knows, so that a deletion
// names those that it can't reach. Any later restore would bring back folders that an operator has said are gone.
func (r *Restore) addFolders() error {
	if !r.into.Ledger.AwaitsRestore(r.into.Origin.History) {
		return nil
	}
	if applied, err := r.into.Ledger.HasApplied(r.backup.Ledger); applied || err != nil {
		return err
	}
	settings := r.into.Ledger.NoteFoldersOf(r.backup.Ledger)
	if len(settings) == 0 {
		return nil
	}
	_, err := r.into.Commit(ledger.Command{Settings: settings})
	return err
}
