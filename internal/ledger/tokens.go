package ledger

import "strings"

// AdminToken is the setting that has the admin token.
const AdminToken = TokenPrefix + "v1"

// ParseNamedToken reads the name of a setting of the form token/ROLE/NAME.
func ParseNamedToken(setting string) (role, name string, ok bool) {
	rest, isToken := strings.CutPrefix(setting, TokenPrefix)
	role, name, hasRole := strings.Cut(rest, "/")
	return role, name, isToken && hasRole
}
