package peer

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyATrustedAuthorityNamesItsSuccessor(t *testing.T) {
	first, second, third, stranger := NewSecret(), NewSecret(), NewSecret(), NewSecret()
	by := func(signer, from, to Secret) Succession {
		return Succession{from.Authority(), to.Authority(), signer.Endorse(to.Authority())}
	}
	successions := []Succession{by(stranger, first, stranger), by(first, first, second), by(second, second, third)}
	require.Equal(t, []Authority{first.Authority(), second.Authority(), third.Authority()}, WithSuccessors([]Authority{first.Authority()}, successions))

	newest := []Authority{third.Authority()}
	require.Equal(t, newest, WithSuccessors(newest, append(successions, by(first, first, stranger))))
}
