package source_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/unicode/norm"

	"github.com/wick-cluster/wick/internal/encode/recipe"
	"github.com/wick-cluster/wick/internal/source"
)

// companionsOf writes a film and other files into a folder, and lists the film's companions.
func companionsOf(t *testing.T, film string, others ...string) source.Companions {
	folder := t.TempDir()
	for _, name := range append(others, film) {
		path := filepath.Join(folder, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
		require.NoError(t, os.WriteFile(path, []byte("some bytes"), 0o600))
	}
	s, err := source.NewLibrary(source.Config{}).Examine(t.Context(), filepath.Join(folder, film))
	require.NoError(t, err)
	defer s.Close()
	found, err := s.Companions()
	require.NoError(t, err)
	for _, sidecar := range found.Subtitles.Own {
		_, err := s.Sidecar(source.SidecarLocation{Name: sidecar.Name}, 1)
		require.NoError(t, err)
	}
	return found
}

func remarks(files []recipe.Sidecar) (all []string) {
	for _, file := range files {
		all = append(all, file.Remark)
	}
	return all
}

func TestCompanionsAreFoundInAnySpelling(t *testing.T) {
	mac := norm.NFD.String
	for film, spelt := range map[string]string{
		"Café": mac("Café"), mac("Amélie"): "Amélie", "Été": mac("éTÉ"), "기생충": mac("기생충"), "がっこう": mac("がっこう"),
		"Straße": "STRASSE", "Οδός": "ΟΔΌΣ", "İzmir ılık": "izmir ILIK", "Việt": "Vie\u0302\u0323t",
	} {
		found := companionsOf(t, film+".mkv", "Another.mkv", film+" 2.mkv", spelt+" 2.it.srt",
			spelt+".en.srt", spelt+".MKV.es.SRT", spelt+mac(".Français.srt"), spelt+".de.ac3",
			"SUBS/"+spelt+"/Polish.srt", "SUBS/"+mac("Português/")+spelt+".srt", "audio/"+spelt+".ja.wav")
		assert.ElementsMatch(t, []string{".en", ".es", ".Français", "Polish", ".Português"}, remarks(found.Subtitles.Own), film)
		assert.Equal(t, []string{".de", ".ja"}, remarks(found.Audio.Own), film)
		assert.Empty(t, found.Subtitles.Strays, film)
	}
}

func TestFilesThatMayBeCompanionsAreStrays(t *testing.T) {
	found := companionsOf(t, "Amélie (2001).mkv", "Trailer.mp4", "Trailer.en.srt", "Amélie (2001).en.srt",
		"Amelie.2001.de.srt", "French.srt", "Amelie.20011.srt", "German.ac3", "theme.mp3")
	assert.Equal(t, []string{".en"}, remarks(found.Subtitles.Own))
	assert.Equal(t, []string{"Amelie.2001.de", "French"}, remarks(found.Subtitles.Strays))
	assert.Empty(t, found.Audio.Own)
	assert.Equal(t, []string{"German"}, remarks(found.Audio.Strays))
}

func TestFilesThatAreNamedForEveryVersionOfAFilmAreStrays(t *testing.T) {
	found := companionsOf(t, "Film (2001) - 1080p.mkv", "Film (2001) - 720p.mkv", "Film (2001) - 720p.fr.srt",
		"Film (2001).pt-BR.srt", "Film.2001.srt", "Film (2001).de.ac3", "Film (2002).en.srt", "Film Noir.en.srt")
	assert.Empty(t, found.Subtitles.Own)
	assert.Equal(t, []string{"Film (2001).pt-BR", "Film.2001"}, remarks(found.Subtitles.Strays))
	assert.Equal(t, []string{"Film (2001).de"}, remarks(found.Audio.Strays))
}

func TestAFolderMayNameItsLanguageBesideItsKind(t *testing.T) {
	found := companionsOf(t, "Film.mkv", "Eng Subs/Film.srt", "Eng Subs/Other.srt", "Subs/Ger [Forced]/Film.srt", "Subtitle/Film.es.srt",
		"Sub Zero/Film.srt", "RUS Sound/Film.mka", "Sound/Ukr [Studio]/Film.mka")
	assert.ElementsMatch(t, []string{".Eng", ".Ger [Forced]", ".es"}, remarks(found.Subtitles.Own))
	assert.ElementsMatch(t, []string{".RUS", ".Ukr [Studio]"}, remarks(found.Audio.Own))
}

func TestAFolderMayNameOnlyALanguageOrTheFilm(t *testing.T) {
	found := companionsOf(t, "Film.mkv", "fr/Film.srt", "fr/Other.srt", "Film/Film.de.srt", "Subs/en.forced/Film.srt", "German/Film.ac3",
		"es/Film.mkv", "es/Film.srt", "Film/Film.Extras.mkv", "Film/Film.Extras.en.srt",
		"backup/Film.srt", "old/Film.srt", "new/Film.srt", "raw/Film.srt", "tmp/Film.srt", "src/Film.srt", "out/Film.srt", "bak/Film.srt")
	assert.ElementsMatch(t, []string{".fr", ".de", ".en.forced"}, remarks(found.Subtitles.Own))
	assert.Equal(t, []string{".bak", ".new", ".src"}, remarks(found.Subtitles.Strays))
	assert.Equal(t, []string{".German"}, remarks(found.Audio.Own))
}

func TestAFileThatContinuesAnEpisodesNumberIsDoubtful(t *testing.T) {
	for _, c := range []struct {
		stem, rest string
		doubtful   bool
	}{
		{"Ep 2", ".1.en.srt", true}, {"Show.Ep.12", ".5.srt", true}, {"02", ".5 - Recap.en.srt", true},
		{"Ep 2", ".en.srt", false}, {"Ep 2", ".en.1.srt", false}, {"Ep 2", ".5.1.en.srt", false}, {"Ep 2", ".1080p.en.srt", false},
		{"Film", ".1.en.srt", false}, {"Film 2001", ".1.en.srt", false}, {"Film.H.264", ".1.en.srt", false},
	} {
		own := companionsOf(t, c.stem+".mkv", c.stem+c.rest).Subtitles.Own
		require.Len(t, own, 1, c)
		assert.Equal(t, c.doubtful, own[0].Doubtful, c)
	}
}

func TestWhatTheNameOfAnAddedFileSays(t *testing.T) {
	for location, remark := range map[string]string{
		"/in/Film.de.Director.ac3": ".de.Director", "/in/German.ac3": "German", "/in/It.2017.fr.forced.srt": "2017.fr.forced",
		"/in/final_v2_pt_BR.srt": "pt.BR", "/in/mix.wav": "", "https://example.com/a.es.vtt?token=x.fr": "es",
	} {
		assert.Equal(t, remark, source.Describe("s3://masters/Film.mov", location).Remark, location)
	}
}

func TestFilesInAStudiosFolderAreStrays(t *testing.T) {
	found := companionsOf(t, "Film.mkv", "Rus Sound/North.TV/Film.mka", "Rus Sound/North.TV/Other.mka", "Subs/Russian/North/Film.srt")
	assert.Equal(t, []recipe.Sidecar{{Name: "Rus Sound/North.TV/Film.mka"}}, found.Audio.Strays)
	assert.Equal(t, []recipe.Sidecar{{Name: "Subs/Russian/North/Film.srt"}}, found.Subtitles.Strays)
}

func TestAFileIsExpectedToFollowItsMaster(t *testing.T) {
	assert.Equal(t, "Audio/French/*.wav", source.FromMaster("/a/Who?.mp4", "/a/Audio/French/Who?.wav"))
	assert.Equal(t, "https://b.example/de.wav", source.FromMaster("/a/Film.mp4", "https://b.example/de.wav?sig=1"))
	assert.Equal(t, []string{"s3://masters/Dubs/New.de.wav", "s3://masters/Dubs/Old.de.wav"}, source.MovedWith("/a/Dubs/Old.de.wav", "/a/Old.mp4", "s3://masters/New.mp4"))
	assert.Equal(t, []string{"https://b.example/de.wav?v=1"}, source.MovedWith("https://a.example/de.wav?v=1", "https://a.example/f.mp4?p=/x", "https://b.example/f.mp4"))
	assert.Empty(t, source.MovedWith("/dubs/Old.de.wav", "/a/Old.mp4", "/b/New.mp4"))
}
