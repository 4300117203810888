//go:build ruleguard

package gorules

import "github.com/quasilyte/go-ruleguard/dsl"

// mixedCondition finds an expression that has both && and ||. Its reader must work out the precedence and then
// the intent, where a name for each part would give both.
func mixedCondition(m dsl.Matcher) {
	m.Match(
		`$_ && $_ || $_`, `$_ || $_ && $_`,
		`($_ && $_) || $_`, `$_ || ($_ && $_)`,
		`($_ || $_) && $_`, `$_ && ($_ || $_)`,
		`!($_ && $_) || $_`, `$_ || !($_ && $_)`,
		`!($_ || $_) && $_`, `$_ && !($_ || $_)`,
	).Report(`this mixes && with ||: give a part of it a name`)
}

// hiddenAssignment finds an if or a switch that begins by changing an outer variable. That is easy to miss, and
// outlives the statement. Declaring a variable there with := is fine.
func hiddenAssignment(m dsl.Matcher) {
	m.Match(
		`if $init; $_ { $*_ }`,
		`if $init; $_ { $*_ } else { $*_ }`,
		`if $init; $_ { $*_ } else if $*_ { $*_ }`,
		`if $init; $_ { $*_ } else if $*_ { $*_ } else { $*_ }`,
		`switch $init; { $*_ }`,
		`switch $init; $_ { $*_ }`,
	).Where(!m["init"].Contains(`$*_ := $*_`)).
		Report(`this hides an assignment in a condition: put it on a line of its own`)
}
