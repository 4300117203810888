package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/wick-cluster/wick/internal/catalog/importer"
	"github.com/wick-cluster/wick/internal/dispatch/prepare"
	"github.com/wick-cluster/wick/internal/encode/profile"
	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/media"
	"github.com/wick-cluster/wick/internal/operate/api"
)

const maxProfiles = 100

// profileHandler manages the named ladders.
type profileHandler struct {
	*decider
}

func (h *profileHandler) profiles(r *http.Request) (api.Profiles, error) {
	if err := h.current(r.Context()); err != nil {
		return api.Profiles{}, err
	}
	var defined []profile.Profile
	for _, setting := range h.Ledger.Settings(ledger.ProfilePrefix) {
		p, stillDefined := importer.FindProfile(h.Ledger, strings.TrimPrefix(setting.Name, ledger.ProfilePrefix))
		if stillDefined {
			defined = append(defined, p)
		}
	}
	described, err := h.describeProfiles(defined...)
	return api.Profiles{Profiles: described}, err
}

// describeProfiles counts the titles of each.
func (h *profileHandler) describeProfiles(defined ...profile.Profile) ([]api.NamedProfile, error) {
	described := make([]api.NamedProfile, len(defined))
	for i, p := range defined {
		ladder, _ := p.Ladder() // it was checked when it was set
		described[i] = api.NamedProfile{Name: p.Name, ProfileDefinition: api.ProfileDefinition{Rungs: strings.Split(ladder.String(), ","), PassAC3: p.PassAC3}}
		if forms, chosen := prepare.Forms(h.Ledger, p.Name); chosen {
			described[i].Prepare = forms.String()
		}
		if p.StereoBitrate > 0 {
			described[i].StereoBitrate = fmt.Sprintf("%dk", p.StereoBitrate/1000)
		}
	}
	type use struct {
		title   media.TitleID
		profile string
	}
	counted, countedOutdated := map[use]bool{}, map[use]bool{} // a staged title comes twice
	return described, importer.EachProfiled(h.Ledger, func(revision *media.Title, had profile.Profile) {
		i := slices.IndexFunc(defined, func(p profile.Profile) bool { return p.Name == had.Name })
		if i < 0 {
			return
		}
		p, u := &described[i], use{revision.ID.Base(), had.Name}
		if !counted[u] {
			counted[u] = true
			p.Titles++
		}
		if had == defined[i] {
			return
		}
		if !countedOutdated[u] {
			countedOutdated[u] = true
			p.Outdated++
		}
		if revision.Replaced {
			p.Held = append(p.Held, string(u.title))
		}
	})
}

func (h *profileHandler) setProfile(r *http.Request, definition api.ProfileDefinition) (api.NamedProfile, error) {
	forms, err := readForms(definition)
	var p profile.Profile
	if err == nil && !onlyPrepares(definition) {
		p, err = readProfile(r.PathValue("name"), definition)
	}
	if err != nil {
		return api.NamedProfile{}, refusal(http.StatusBadRequest, "%v", err)
	}
	_, err = h.decide(r.Context(), func(cmd *ledger.Command) (err error) {
		if onlyPrepares(definition) {
			p, err = h.profileToPrepare(r.PathValue("name"))
			if err != nil {
				return err
			}
		}
		setting, err := importer.ProfileSetting(profile.Definition{Profile: p, Prepare: cmp.Or(forms, h.chosenForms(p.Name))})
		if err != nil {
			return err
		}
		cmd.AfterUpgrade = forms != nil
		h.Ledger.RestOn(cmd, setting.Name)
		if !h.isDefined(setting) && !h.restOnRoom(cmd, ledger.ProfilePrefix, maxProfiles, h.isDefined) {
			return refusal(http.StatusConflict, "a cluster can have %d profiles: delete one first", maxProfiles)
		}
		cmd.Settings = append(cmd.Settings, setting)
		return nil
	})
	if err != nil {
		return api.NamedProfile{}, err
	}
	h.Log.Info("profile set", "profile", p.Name, "rungs", p.Rungs)
	described, err := h.describeProfiles(p)
	return described[0], err
}

// chosenForms gives what an operator has told a profile to prepare, if anything.
func (h *profileHandler) chosenForms(name string) *media.Forms {
	if forms, chosen := prepare.Forms(h.Ledger, name); chosen {
		return &forms
	}
	return nil
}

func (h *profileHandler) isDefined(setting ledger.Setting) bool {
	_, defined := importer.FindProfile(h.Ledger, strings.TrimPrefix(setting.Name, ledger.ProfilePrefix))
	return defined
}

func readProfile(name string, definition api.ProfileDefinition) (p profile.Profile, _ error) {
	if name == profile.Standard {
		return p, fmt.Errorf("%q stands for wick's own ladder: choose another name, or set only what it prepares", name)
	}
	if err := profile.CheckName(name); err != nil {
		return p, err
	}
	ladder, err := profile.ParseLadder(strings.Join(definition.Rungs, ","))
	if err != nil {
		return p, err
	}
	p = profile.Profile{Name: name, Rungs: ladder.String(), PassAC3: definition.PassAC3}
	if definition.StereoBitrate == "" {
		return p, nil
	}
	p.StereoBitrate, err = profile.ParseBitrate(definition.StereoBitrate, profile.MinStereoBitrate, profile.MaxStereoBitrate)
	if err != nil {
		return p, fmt.Errorf("stereo: %w", err)
	}
	return p, nil
}

func (h *profileHandler) deleteProfile(r *http.Request) (api.None, error) {
	_, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
		name := r.PathValue("name")
		setting := ledger.Setting{Name: ledger.ProfilePrefix + name}
		h.Ledger.RestOn(cmd, setting.Name)
		_, err := h.findProfile(name)
		if forms := h.chosenForms(name); err == nil && forms != nil { // its titles have no copy of that choice
			setting, err = importer.ProfileSetting(profile.Definition{Profile: profile.Profile{Name: name}, Prepare: forms, Deleted: true})
		}
		cmd.Settings = append(cmd.Settings, setting)
		return err
	})
	return api.None{}, err
}

func (h *profileHandler) findProfile(name string) (profile.Profile, error) {
	p, defined := importer.FindProfile(h.Ledger, name)
	if !defined {
		return p, refusal(http.StatusNotFound, "there is no profile %.60q", name)
	}
	return p, nil
}

// readOutdated gives an import, in place of a catalogue, the titles that have an earlier definition of a profile.
func (h *profileHandler) readOutdated(r *http.Request, im *importer.Import) error {
	if r.ContentLength > 0 || r.URL.Query().Get("prefix") != "" {
		return refusal(http.StatusBadRequest, `"profile" takes the place of a catalogue: to give rows a profile, use the column of that name`)
	}
	if err := h.current(r.Context()); err != nil {
		return err
	}
	p, err := h.findProfile(r.URL.Query().Get("profile"))
	if err != nil {
		return err
	}
	if err := im.ListOutdated(p); err != nil {
		return err
	}
	return fromImporter(im.Hold(len(im.Rows), 0))
}
