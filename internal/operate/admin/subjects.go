package admin

import (
	"net/http"
	"time"

	"github.com/wick-cluster/wick/internal/ledger"
	"github.com/wick-cluster/wick/internal/operate/api"
	"github.com/wick-cluster/wick/internal/serve/signing"
)

// maxSubjects keeps a revocation within one entry of the log.
const maxSubjects = 1000

func checkSubject(subject string) error {
	if !signing.Subject(subject).Valid() {
		return refusal(http.StatusBadRequest, "the subject %.200q must be from 1 to %d bytes of text, with no control character", subject, signing.MaxSubjectBytes)
	}
	return nil
}

// addSubject ties a URL to an account. The ledger must be current, or a revocation that has returned could end the new URL too.
func (h *signingHandler) addSubject(r *http.Request, terms *signing.Terms, subject string) error {
	if subject == "" {
		return nil
	}
	if err := checkSubject(subject); err != nil {
		return err
	}
	if err := h.awaitNewTerms(r.Context(), "a subject"); err != nil {
		return err
	}
	terms.Subject = signing.Subject(subject)
	terms.Signed = signing.DateFor(h.Ledger, terms.Subject, time.Now())
	return nil
}

func (h *signingHandler) revokeSubjects(r *http.Request, req api.Subjects) (reply api.RevokedSubjects, _ error) {
	if len(req.Subjects) == 0 || len(req.Subjects) > maxSubjects {
		return reply, refusal(http.StatusBadRequest, "name from 1 to %d subjects", maxSubjects)
	}
	for _, subject := range req.Subjects {
		if err := checkSubject(subject); err != nil {
			return reply, err
		}
	}
	_, err := h.decide(r.Context(), func(cmd *ledger.Command) error {
		now := time.Now()
		for _, subject := range req.Subjects {
			cmd.Settings = append(cmd.Settings, signing.Revoke(h.Ledger, signing.Subject(subject), now))
		}
		return nil
	})
	if err != nil {
		return reply, err
	}
	if err := h.current(r.Context()); err != nil {
		return reply, err
	}
	reply.Cutoffs = map[string]int64{}
	for _, subject := range req.Subjects {
		reply.Cutoffs[subject] = signing.CutoffOf(h.Ledger, signing.Subject(subject))
	}
	return reply, nil
}
