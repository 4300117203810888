package attention

import (
	"fmt"
	"time"

	"github.com/wick-cluster/wick/internal/operate/api"
)

// backupSlack is how long a backup may take. It matches the alert WickBackupIsOverdue.
const backupSlack = time.Hour

func backupTrouble(b *api.Backups) string {
	switch {
	case b == nil:
		return ""
	case b.Failure != "":
		return fmt.Sprintf("The scheduled backup fails on %s", b.Failure)
	case !b.Last.IsZero() && b.Age > b.Every+backupSlack.Seconds():
		return fmt.Sprintf("The scheduled backup is overdue: the last is %s old.", Span(time.Duration(b.Age)*time.Second))
	}
	return ""
}
