package label_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/wick-cluster/wick/internal/engine/label"
	"github.com/wick-cluster/wick/internal/media"
)

func TestWhatAFilesNameSays(t *testing.T) {
	sdh := media.Track{Language: "en", Role: media.Captions}
	for want, remarks := range map[media.Track][]string{
		{}:                                     {"", ".2"},
		{Language: "en"}:                       {".en", "-en", " - English", "_ENG", ".en.2", ".2.en", "2_English", " (English)", " [eng]", ".en (2)", ".en.non-forced", ".en.full"},
		sdh:                                    {".hi.eng", ".en.hi", ".en.HI", ".en-sdh", ".en_cc", " - English (SDH)", ".English SDH", ".en.hearing impaired", ".eng-hi"},
		{Language: "hi"}:                       {".hi", ".hin", ".Hindi"},
		{Language: "pt-BR"}:                    {".pob", ".pb", ".pt_BR", ".pt-br", ".pt.BR", ".pt.br", ".por-BR", " - Portuguese (Brazil)", ".Brazilian Portuguese", ".ptBR"},
		{Language: "zh-Hans"}:                  {".chs", ".zh_Hans", ".zh-hans", ".Simplified Chinese", ".chi.Simplified"},
		{Language: "zh-Hant-TW"}:               {".zh-Hant-TW"},
		{Language: "es-419"}:                   {".es-419", ".es_419", ".Spanish (Latin America)", ".spa.latino", ".es-LA"},
		{Language: "fr-CA"}:                    {".fr_CA", ".fre.Canadian"},
		{Language: "no"}:                       {".no", ".nor", ".Norwegian"},
		{Language: "hi", Role: media.Captions}: {".hi.hi", ".hin.sdh", ".hi.cc"},
		{Language: "de", Forced: true}:         {".de.forced", ".forced.ger", "-German-Forced", ".Deutsch (forced)"},
		{Language: "en", Name: "Notes to the film"}: {".Notes to the film.en", ".en.Notes to the film"},
		{Language: "en", Name: "Signs"}:             {".en.Signs", " - English - Signs", ".English (Signs)"},
		{Language: "en", Name: "fr"}:                {".en.fr"},
		{Language: "es-ES"}:                         {".European Spanish", ".Spanish (European)", ".es_ES"},
		{Language: "zh-Hant"}:                       {".cht", ".zho.cht"},
		{Language: "en-US"}:                         {".English (United States)", ".en_US"},
		{Language: "de"}:                            {".de2", ".de-orig"},
		{Language: "en", Name: "track3"}:            {".track3.eng"},
		{Name: "Part Two"}:                          {" - Part Two"},
	} {
		for _, remark := range remarks {
			assert.Equal(t, want, label.Named(remark), remark)
		}
	}
}
