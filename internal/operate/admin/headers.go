package admin

import (
	"net/http"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/operate/clusterfile"
)

// checkHeaders refuses a change with a header that is meant for the API, and that its route does not read. If it were
// passed over, a caller could take a title for protected that plays in clear. Reads and most takedowns put nothing on air.
func checkHeaders(r *http.Request, operation *api.Operation) error {
	onlyTakesDown := operation.TakesDown && !operation.PutsOnAir
	if !operation.Decides || onlyTakesDown {
		return nil
	}
	known := append(clusterfile.RequestHeaders(), api.PlaceHeader)
	if operation == api.ImportCatalog.Operation || operation == api.StartImport.Operation {
		known = append(known, api.ProtectHeader)
	}
	for name := range r.Header {
		isForTheAPI := strings.HasPrefix(name, "Wick-") || strings.Contains(name, api.ProtectHeader)
		if isForTheAPI && !slices.Contains(known, name) {
			return refusal(http.StatusBadRequest, `this request takes no header %.100q, so nothing was changed. `+
				`To encrypt titles, send %s with an import, or the field "protect" with a PUT or a PATCH`, name, api.ProtectHeader)
		}
	}
	return nil
}
