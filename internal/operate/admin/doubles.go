package admin

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/wick-cluster/wick/internal/catalog/owners"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

// Earlier releases gave equal files a title each, and an operator may know of only one. A takedown of that one leaves
// the film on air. wick can't tell whether the other was meant, so the takedown acts, and then fails and names it.

// checkDoubles fails if the films of some titles, which have just been restricted, play on under other ids.
func (t *takedowns) checkDoubles(ctx context.Context, ids ...media.TitleID) error {
	films, err := t.files.OldFilms(ids)
	if err != nil {
		return err
	}
	return t.checkFilms(ctx, films)
}

func (t *takedowns) checkFilms(ctx context.Context, films []owners.Film) error {
	if len(films) == 0 {
		return nil
	}
	if err := t.current(ctx); err != nil {
		return err
	}
	doubles, err := t.files.DoublesOf(films)
	if len(doubles) == 0 {
		return err
	}
	const named = 20
	var pairs, ids []string
	for _, double := range doubles[:min(len(doubles), named)] {
		pairs, ids = append(pairs, fmt.Sprintf("%s (of %s)", double.ID, double.Of)), append(ids, string(double.ID))
	}
	if len(doubles) > named {
		pairs = append(pairs, fmt.Sprintf("and %d more", len(doubles)-named))
	}
	remedy := "To stop that too, run: wick catalog withdraw " + strings.Join(ids, " ")
	if original, isLiving, _ := t.Ledger.Newest(doubles[0].Of); isLiving && !original.Withdrawn { // a failed read counts as deleted
		remedy = "Give it the same dates and keys"
	}
	return heldBack{refusal(http.StatusConflict,
		"the change was made, but the same film plays on under another id, which an earlier release gave it: %s. %s", strings.Join(pairs, ", "), remedy)}
}

// namingDoubles serves a takedown of the titles that a request names. It looks at them first, since a deletion drops
// their plans. A repeat of a deletion therefore succeeds, which is how an operator removes a spare title.
func (t *takedowns) namingDoubles(answer func(*http.Request, api.IDs) (api.IDs, error)) func(*http.Request, api.IDs) (api.IDs, error) {
	return func(r *http.Request, asked api.IDs) (api.IDs, error) {
		films, unread := t.files.OldFilms(wholeTitles(asked.IDs))
		reply, err := answer(r, asked)
		if err != nil {
			return reply, err
		}
		if unread != nil {
			return reply, unread
		}
		return reply, t.checkFilms(r.Context(), films)
	}
}

// wholeTitles leaves out the ids of single revisions.
func wholeTitles(names []string) (ids []media.TitleID) {
	for _, name := range names {
		if id := media.TitleID(name); id == id.Base() {
			ids = append(ids, id)
		}
	}
	return ids
}
