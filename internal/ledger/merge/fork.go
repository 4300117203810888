package merge

import "slices"

// Fork says that two logs went on within one term, with different decisions under the same indexes. It
// gives one log's stamps a new term ID from that point. Neither branch then counts as later than the other,
// so where they disagree the stricter decision applies. The zero Fork changes nothing.
type Fork struct {
	Shared  TermID
	Renamed TermID
}

func (f Fork) stamp(s Stamp) Stamp {
	if s.TermID == f.Shared {
		s.TermID = f.Renamed
	}
	return s
}

// Stamps gives renamed copies.
func (f Fork) Stamps(stamps []Stamp) (renamed []Stamp) {
	for _, s := range stamps {
		renamed = append(renamed, f.stamp(s))
	}
	return renamed
}

// Source renames all the stamps of a source.
func (f Fork) Source(source Source) Source {
	if f == (Fork{}) {
		return source
	}
	renamed := source
	renamed.State = State{Heads: f.Stamps(source.Heads), Credentials: Credentials{}}
	for _, link := range source.Trail {
		renamed.Trail = append(renamed.Trail, Link{From: f.stamp(link.From), After: f.stamp(link.After)})
	}
	for name, value := range source.Credentials {
		renamed.Credentials[name] = value.renamed(f)
	}
	renamed.Walk = func(yield func(Title, error) bool) {
		for title, err := range source.Walk {
			if !yield(title.renamed(f), err) {
				return
			}
		}
	}
	return renamed
}

func (t Title) renamed(f Fork) Title {
	t.Current, t.Live, t.Held = t.Current.renamed(f), t.Live.renamed(f), t.Held.renamed(f)
	t.Name, t.Popularity = t.Name.renamed(f), t.Popularity.renamed(f)
	t.Access, t.Protection = t.Access.renamed(f), t.Protection.renamed(f)
	t.From, t.Until = t.From.renamed(f), t.Until.renamed(f)
	t.Revisions = slices.Clone(t.Revisions)
	for i, revision := range t.Revisions {
		t.Revisions[i].Plan = revision.Plan.renamed(f)
	}
	return t
}

func (v Value[T]) renamed(f Fork) Value[T] {
	v = slices.Clone(v)
	for i := range v {
		v[i].Stamp = f.stamp(v[i].Stamp)
	}
	return v
}
