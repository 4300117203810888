package admin

import (
	"net/http"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/settings"
)

// settingHandler serves "wick config".
type settingHandler struct {
	*decider
}

func (h *settingHandler) list(r *http.Request) (api.Settings, error) {
	if err := h.current(r.Context()); err != nil {
		return api.Settings{}, err
	}
	return api.Settings{Settings: h.Settings().Describe()}, nil
}

func (h *settingHandler) set(r *http.Request, request api.SettingRequest) (api.Settings, error) {
	d, err := settings.Find(settings.Name(r.PathValue("name")))
	if err != nil {
		return api.Settings{}, refusal(http.StatusNotFound, "%v", err)
	}
	value, err := d.Parse(request.Value...)
	if err != nil {
		return api.Settings{}, refusal(http.StatusBadRequest, "%v", err)
	}
	return h.change(r, d.Name, settings.OnlyCloses(d.Name, value), settings.Decide(d.Name, value)...)
}

func (h *settingHandler) unset(r *http.Request) (api.Settings, error) {
	d, err := settings.Find(settings.Name(r.PathValue("name")))
	if err != nil {
		return api.Settings{}, refusal(http.StatusNotFound, "%v", err)
	}
	return h.change(r, d.Name, false, ledger.Setting{Name: d.Name.Key()})
}

func (h *settingHandler) change(r *http.Request, name settings.Name, onlyCloses bool, decision ...ledger.Setting) (api.Settings, error) {
	if !onlyCloses {
		if err := h.needPlace(r.Context(), "change the setting "+string(name)); err != nil {
			return api.Settings{}, err
		}
	}
	_, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
		cmd.Settings = append(cmd.Settings, decision...)
		return nil
	})
	if err != nil {
		return api.Settings{}, err
	}
	return api.Settings{Settings: h.Settings().Describe()}, nil
}
