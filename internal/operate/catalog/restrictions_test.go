package catalog_test

import (
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wick-cluster/wick/internal/known"
	"github.com/wick-cluster/wick/internal/operate/catalog"
)

// readColumn reads a catalogue whose last column is given as heading=cell.
func readColumn(column string) error {
	heading, cell, _ := strings.Cut(column, "=")
	_, err := catalog.Parse(strings.NewReader("id,source," + heading + "\na,a.mp4,\"" + cell + "\"\n"))
	return err
}

func TestARestrictionIsFoundHoweverItIsWritten(t *testing.T) {
	tonight := time.Now().UTC().Add(10 * time.Hour)
	columns := []string{
		"x=" + tonight.Format(time.RFC3339), "x=" + tonight.Format(time.RFC1123), "premiere=" + tonight.Format(time.DateTime),
		"x=" + tonight.In(time.FixedZone("", -11*3600)).Format(time.RFC1123Z),
		"release_date=20991231", "release_date=20991231200000", "x=20991231T200000Z", "release_at=4102358400", "airDate=4102358400000",
		"Release Date=73050", "launch=March 2099", "launch=2099-03", "=2099-03-01", "notes=Legal says that this must not be shown before 2099-03-01.",
		"status=Taken down", "status=Not available", "status=NOT_PUBLISHED", "status=On hold", "status=ComingSoon", "status=suspended",
		"status=No longer available", "workflowState=Pending review", "isactive=0", "videostatus=draft",
		"DRM required=yes", "drm_type=widevine", "requiresDRM=1", "archived=true", "On hold=x", "drm_free=no",
		"licence_end=1 Mar 01", "contractEnd=2001-03-01", "contractenddate=2001-03-01", "golive=2099-03-01", "rights=until 2001",
	}
	for _, layout := range []string{
		"1/2/06", "02/01/06", "02.01.06", "2-Jan-06", "2 Jan 06", "1/2/06 15:04", time.RFC1123, time.RFC850, time.UnixDate,
		"Monday, January 2, 2006", "January 2th 2006", "2. January 2006", "2006.01.02", "2006年1月2日", "02Jan2006",
	} {
		columns = append(columns, "x="+tonight.AddDate(4, 0, 0).Format(layout))
	}
	for _, column := range columns {
		assert.ErrorContains(t, readColumn(column), "looks like a restriction", column)
	}
}

func TestAHarmlessColumnIsOnlyIgnored(t *testing.T) {
	inTokyo := time.Now().In(time.FixedZone("", 9*3600))
	for _, column := range []string{
		"delivery_id=10234", "delivered=2020-01-01", "Publisher=Studio 2000", "Age restriction=12", "license_id=10234", "licence_fee=5000",
		"rights=© 2001 Studio", "rights_holder=Studio 2000", "published_at=2020-01-01", "published=1999", "validated=2020-01-01",
		"accessibility=no", "interactive=no", "subtitles_available=no", "commentsEnabled=false", "state=New York", "status=Ready to air",
		"archived=false", "drm_type=none", "DRM required=no", "drm_free=yes", "=a note",
		"size=4102358400", "cms_id=20991231", "release_id=4102358400", "version=1.2.35", "sku=10-12-35", "runtime=73050", "original_title=May 2099",
		"release_date=3/1/99", "release_date=19990301", "release_date=Mon, 01 Mar 1999 20:35:00 GMT", "created_at=1000000000",
		"updated_at=" + inTokyo.Format(time.DateTime), "updated_at=" + inTokyo.Format(time.RFC3339Nano),
		"updated_at=" + inTokyo.Format("Mon Jan 02 2006 15:04:05 GMT-0700"),
	} {
		assert.NoError(t, readColumn(column), column)
	}
	_, err := catalog.Parse(strings.NewReader("id,source,,\na,a.mp4\n"))
	assert.NoError(t, err, "a row may end before the columns with no heading")
}

func TestSemicolonsPartCuesUnlessTheyMakeATimecode(t *testing.T) {
	for _, cell := range []string{"0;00;40;15", "1;00;40;15", "10;00;40;15", "10;12;40;15", "00;01;10;15", "01;10;20;25", "5 0;00;40;15", "0;00;40;15;0;01;00;02", "00;00;40:15"} {
		assert.ErrorContains(t, readColumn("cues="+cell), "timecode", cell)
	}
	for _, cell := range []string{"05;10;20;30", "10;20;30;40", "05;10;20;30;40", "03;06;09;12;15", "40;10;20;30", "05;30;60;90"} {
		assert.NoError(t, readColumn("cues="+cell), cell)
	}
}

func FuzzIgnoredColumn(f *testing.F) {
	for _, seed := range []string{"airDate=Thu, 31 Dec 2099 00:00:00 GMT", "release=20991231", "=3/1/31", "cues=0;00;40;15"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, column string) {
		assert.NotPanics(t, func() { _ = readColumn(column) })
	})
}

func TestAPastDateIsIgnoredOnlyUnderAHeadingThatIsKnownToBeHarmless(t *testing.T) {
	for _, date := range []string{"2001-03-01", "01.03.2001", "1/3/01", "2001年3月1日", "Thu, 01 Mar 2001 20:00:00 GMT"} {
		for _, heading := range []string{"Ablaufdatum", "Lizenzende", "Veröffentlichungsende", "date de retrait", "caducidad", "scadenza", "vervaldatum", "päättyy", "срок", "配信終了日", "deadline", ""} {
			assert.ErrorContains(t, readColumn(heading+"="+date), "looks like a restriction", "%s: %s", heading, date)
		}
		for _, heading := range []string{"date", "Date added", "lastModified", "cms_ingest_date", "Erstellt am", "Erscheinungsdatum", "date de sortie", "Fecha de estreno", "公開日"} {
			assert.NoError(t, readColumn(heading+"="+date), heading)
		}
	}
}

func TestAnEmbargoIsFoundInAnyLanguageAndZone(t *testing.T) {
	columns := []string{
		"Sperrfrist=YYYY0301", "Freigabe=4102358400", "disponible=73050", "公開日=YYYY0301", "Kinostart=März YYYY", "estreno=marzo de YYYY",
		"release=Q2 YYYY", "release=Spring YYYY", "release=YYYY-W09", "release_date=0103YYYY", "公開日=令和40年3月1日",
		"Gesperrt=ja", "Status=Entwurf", "Veröffentlicht=nein", "statut=brouillon", "published=FALSCH", "Sperrfrist=Ostern",
	}
	for _, date := range []string{
		"1. März YYYY", "1er mars YYYY", "1 de marzo de YYYY", "1 марта YYYY г.", "1. maaliskuuta YYYY", "01-mrt-YYYY", "1 III YYYY", "YYYY. március 1.",
		"YYYY. 03. 01.", "1. 3. YYYY", "01 03 YYYY", "YYYY년 3월 1일", "YYYY年３月１日", "١/٣/YYYY", "ngày 1 tháng 3 năm YYYY", "YYYY–03–01", "YYYY_03_01",
		"YYYY-03-01 00:00 CET", "ab:01.03.YYYY", "2001-03-01 / YYYY-03-01",
	} {
		columns = append(columns, "x="+date, "Erscheinungsdatum="+date, "release_date="+date)
	}
	for zone, hours := range map[string]int{"PST": -8, "ET": -5, "(America/Los_Angeles)": -8, "Pacific Time": -8, "GMT-8": -8, "CET": 1} {
		soon := time.Now().UTC().Add(time.Duration(hours+2) * time.Hour)
		columns = append(columns, "premiere="+soon.Format("2006-01-02 15:04 ")+zone)
	}
	for _, column := range columns {
		column = strings.ReplaceAll(column, "YYYY", strconv.Itoa(time.Now().Year()+2))
		assert.ErrorContains(t, readColumn(column), "looks like a restriction", column)
	}
}

func TestAColumnIsRefusedOnlyForACellThatCouldRestrict(t *testing.T) {
	for heading, cells := range map[string]struct{ harmless, restricting string }{
		"drm":                  {"no|FALSE|0|none|", "yes|widevine"},
		"is_deleted":           {"0|f|NULL|FALSCH|\\N", "1"},
		"deleted_at":           {"NULL|0000-00-00 00:00:00", "2001-03-01"},
		"archived_at":          {"", "2001-03-01"},
		"Geo restrictions":     {"None|-|[]|worldwide", "DE"},
		"unrestricted":         {"yes", "no"},
		"hidden":               {"false|☐", "✓|*"},
		"expires":              {"never|N/A|9999-12-31", "2001-03-01|2099-03-01|soon"},
		"embargo":              {"no|2001-03-01", "yes|2099-03-01|since 2001-03-01"},
		"Embargo until":        {"2001-03-01", "further notice"},
		"embargo_start":        {"", "2001-03-01"},
		"unavailable_from":     {"", "2001-03-01"},
		"not available from":   {"", "2001-03-01"},
		"Available From (UTC)": {"2001-03-01|1 Mar 01|", "2099-03-01|TBD|Easter"},
		"available online":     {"yes", "no"},
		"licence_start":        {"1 Mar 01|2001", "2099|TBD"},
		"Video publish time":   {"Mar 1, 2001|" + time.Now().UTC().Format("2006-01-02 15:04 CET"), "Mar 1, 2099"},
		"online":               {"2001-03-01", "until 2001-03-01|2001-03-01 - 2002-03-01"},
		"not_before":           {"2001-03-01", "2099-03-01"},
		"not_after":            {"", "2001-03-01"},
		"kill date":            {"", "2001-03-01"},
		"publish_down":         {"", "2001-03-01"},
		"Verfügbar ab":         {"1. März 2001", "1. März 2099"},
		"Verfügbar bis":        {"", "1. März 2001|20010301"},
	} {
		for cell := range strings.SplitSeq(cells.harmless, "|") {
			assert.NoError(t, readColumn(heading+"="+cell), "%s: %s", heading, cell)
		}
		for cell := range strings.SplitSeq(cells.restricting, "|") {
			assert.ErrorContains(t, readColumn(heading+"="+cell), "looks like a restriction", "%s: %s", heading, cell)
		}
	}
}

func TestTheUsualColumnsOfAnExportAreOnlyIgnored(t *testing.T) {
	columns := []string{
		"year=1999", "startYear=1999", "Release Year=1999", "rating=PG-13", "rating=7.5/10", "Rating=4.5.10", "Age restricted=yes", "featured=no", "Public domain=no",
		"4K available=no", "Closed captions available=no", "embedding_enabled=false", "ping_status=closed", "Monetization status=off", "credits_start=5400",
		"license_updated_at=2001-03-01", "published_by=4711", "live_viewers=50000",
		"sequel=12 Monkeys 1995", "slug=match-2001-03-01", "url=https://example.com/2001/03/01/a", "original_file=2001-03-01.mov", "tags=news, 2001-03-01",
	}
	for _, heading := range []string{
		"post_date", "post_date_gmt", "pubDate", "Publish Date", "Match date", "Date of lecture", "Date taken", "last_air_date", "inserted_at", "Digitised", "DVD",
		"lastmod", "Hochgeladen am", "Produktionsdatum", "Date de publication", "Fecha de alta", "Data di inserimento", "Publicatiedatum", "Дата добавления", "登録日",
	} {
		columns = append(columns, heading+"=2001-03-01")
	}
	for _, column := range columns {
		assert.NoError(t, readColumn(column), column)
	}
}

func TestARestrictionWithNoEndIsFound(t *testing.T) {
	for _, column := range []string{
		"embargo_until=9999-12-31", "blocked_until=9999-12-31", "holdback_end=9999-12-31", "unpublished_until=9999-12-31", "restriction_expires=9999-12-31",
		"not available until=9999-12-31", "release_date=12/31/9999", "valid_from=31.12.9999", "Lizenzbeginn=31.12.9999", "x=9999-12-31",
		"takedown=Worldwide", "geoblock=worldwide", "pulled=worldwide", "embargo=perpetual", "embargo_until=unlimited", "embargo_ends=never", "holdback_end=never",
		"Available From (UTC)=never", "embargo=2001-03-01 until further notice", "embargo=2001-03-01 - TBA", "embargo=yes (2001-03-01)",
		"inactive_since=2001-03-01", "made_private_at=2001-03-01", "invalid_from=2001-03-01", "last_online_date=2001-03-01", "dmca_date=2001-03-01",
	} {
		assert.ErrorContains(t, readColumn(column), "looks like a restriction", column)
	}
	for _, column := range []string{
		"valid_to=9999-12-31", "not_after=9999-12-31", "deleted_at=9999-12-31", "unpublish_at=9999-12-31", "Lizenzende=31.12.9999", "expiry=perpetual", "takedown=never",
		"embargo=Thu, 01 Mar 2001 20:00:00 GMT", "embargo=2001-03-01T20:00:00Z", "private_notes=shot 2001-03-01",
	} {
		assert.NoError(t, readColumn(column), column)
	}
}

func TestMoreWaysToKeepAFilmOffAirAreFound(t *testing.T) {
	for _, bar := range strings.Fields("removed pulled delisted deactivated revoked off_air postponed delayed confidential nda draft dmca") {
		assert.ErrorContains(t, readColumn(bar+"_until=9999-12-31"), "looks like a restriction", bar)
	}
	for _, column := range []string{
		"published=never", "visible=never", "playable=never", "available=never", "go_live=never", "air_date=never",
		"release_date=embargoed", "release_date=on hold", "release_date=postponed",
		"do_not_publish=yes", "soft_deleted=true", "deactivated=true", "delisted=yes", "rights_cleared=no", "licensed=no",
		"status=delisted", "status=terminated", "access=denied",
	} {
		assert.ErrorContains(t, readColumn(column), "looks like a restriction", column)
	}
	for _, column := range []string{
		"removed_at=9999-12-31", "agenda_until=9999-12-31", "licensed_until=9999-12-31", "published_until=never", "available_until_utc=never",
		"last_aired=never", "last_access=never", "status=never expires", "do_not_publish=no", "soft_deleted=false", "rights_cleared=yes", "licensed=yes", "licensed_by=No Limit Films",
	} {
		assert.NoError(t, readColumn(column), column)
	}
}

func TestARestrictionThatIsWorldwideIsFound(t *testing.T) {
	err := readColumn("restriction=worldwide")
	known.Bug(t, "An error is expected", func(t require.TestingT) { require.Error(t, err) })
}

func TestNamesAndMeasuresAreNoDates(t *testing.T) {
	for _, column := range []string{
		"original_title=Top 10 Goals 2099", "original_title=10 Goals 2099", "series=Formula 1 Preview 2099", "slug=top-10-goals-2099", "uuid=3f2a1b4c-12-ab-2099",
		"format=ProRes 10 bit 2048x1080", "video=24 fps, 2048x858", "max_width=1920", "max_runtime=5400", "final_size=1500000000", "Ano do filme=1999", "Data do upload=2001-03-01",
	} {
		assert.NoError(t, readColumn(column), column)
	}
	for _, heading := range []string{"max_date", "final_air_date", "Data final de publicação", "Publikacja do"} {
		assert.ErrorContains(t, readColumn(heading+"=2001-03-01"), "looks like a restriction", heading)
	}
}

func TestADateWithAnUnknownMonthIsFoundInProse(t *testing.T) {
	err := readColumn("notes=Ei ennen 1. maaliskuuta 2099")
	known.Bug(t, "An error is expected", func(t require.TestingT) { require.Error(t, err) })
}

func TestANameInTheFormOfADateRefusesNothing(t *testing.T) {
	err := readColumn("sequel=12 Monkeys 2099")
	known.Bug(t, "looks like a restriction", func(t require.TestingT) { require.NoError(t, err) })
}

// Two catalogues were joined with cat. A mere bad row would not do, since an import with --skip-bad takes the others.
func TestTheRowsBelowASecondHeaderAreNotReadUnderTheFirst(t *testing.T) {
	for _, joined := range []string{
		"id,duration,name\na,10,A\nid,duration,available_from\nb,10,2999-01-01\n",
		"id,source,name\na,a.mp4,A\nSource,ID,Available From\nb.mp4,b,2999-01-01\n",
	} {
		_, err := catalog.Read(strings.NewReader(joined))
		require.ErrorContains(t, err, "line 3: this is another header")
	}
	for _, harmless := range []string{
		"id,duration,name\na,10,A\nid,duration,name\nb,10,B\n",
		"id,duration,language,kind\na,10,id,source\nid,10,en,film\n",
	} {
		rows, err := catalog.Parse(strings.NewReader(harmless))
		require.NoError(t, err)
		require.Len(t, rows, 2)
	}
}

func TestASecondHeaderIsFoundThoughItsLineIsSpoiled(t *testing.T) {
	for _, joined := range []string{
		"id,source,name\na,a.mp4,A" + "id,source,available_from\nb,b.mp4,2999-01-01\n",
		"id,source,name\na,a.mp4," + "Source,ID,available_from\nb.mp4,b,2999-01-01\n",
		"id,source,name\na,a.mp4,\"A\"" + "id,source,available_from\nb,b.mp4,2999-01-01\n",
		"id,source,name\na,a.mp4,\"A\"" + "\"id\",\"source\",\"available_from\"\nb,b.mp4,2999-01-01\n",
		"id,source,name\na,a.mp4,A\n# the end" + "id,source,available_from\nb,b.mp4,2999-01-01\n",
		"id,source,name\na,a.mp4,A\n" + "\ufeff\"id\",\"source\",\"available_from\"\r\nb,b.mp4,2999-01-01\n",
	} {
		_, err := catalog.Read(strings.NewReader(joined))
		assert.ErrorContains(t, err, "this is another header", joined)
	}
}

func TestARepeatOfTheHeaderSpoilsNoMoreThanItsOwnLine(t *testing.T) {
	for between, bad := range map[string]int{
		"id,source,name,":                    0,
		"\ufeff\"id\",\"source\",\"name\"":   1,
		"c,c.mp4,C" + "ID,Source,Name":       1,
		"c,c.mp4,Madrid, an open source":     1,
		"c,c.mp4,The \"Source\" of the Nile": 1,
	} {
		read, err := catalog.Read(strings.NewReader("id,source,name\na,a.mp4,A\n" + between + "\nb,b.mp4,B\n"))
		require.NoError(t, err, between)
		assert.Len(t, read.Rows, 2, between)
		assert.Len(t, read.Bad, bad, between)
	}
}

func TestAVagueRefusalRestrictsUnlessItsHeadingNamesAnotherSubject(t *testing.T) {
	for _, column := range []string{
		"dvd_release=never", "theatrical_release=never", "released_on_dvd=never", "broadcast=never", "cinema_release=postponed",
		"backup_status=never", "sync_status=Never", "start_over=never",
		"dmca_claim_status=denied", "transcode_job_status=terminated", "appeal_status=denied",
	} {
		assert.NoError(t, readColumn(column), column)
	}
	for _, column := range []string{
		"Publish Date (UTC)=Never", "licence_status=terminated", "rights_status=Denied", "vod_release=postponed", "store_status=delisted",
		"licensing_status=terminated", "deal_status=terminated", "approval_status=denied", "moderation_status=denied",
		"premiere_date=postponed", "Release Date (CET)=postponed", "svod_start=on hold", "visible_in_app=never",
	} {
		assert.ErrorContains(t, readColumn(column), "looks like a restriction", column)
	}
}

func TestAnOriginalThatNeedsNoLicenceRefusesNothing(t *testing.T) {
	err := readColumn("licensed=no")
	known.Bug(t, "looks like a restriction", func(t require.TestingT) { require.NoError(t, err) })
}

func TestASecondHeaderThatNamesFewOfWicksColumnsIsFound(t *testing.T) {
	_, err := catalog.Read(strings.NewReader("id,duration,name\na,60,A\n" + "id,length,available_from\nb,60,2999-01-01\n"))
	known.Bug(t, "An error is expected", func(t require.TestingT) { require.ErrorContains(t, err, "this is another header") })
}

func TestARefusalIsFoundBesideWordsThatMayExcuseIt(t *testing.T) {
	for _, column := range []string{"sync_rights_status=denied", "non_theatrical_rights_status=terminated", "last_review_status=denied", "published=No (legal)"} {
		err := readColumn(column)
		known.Bug(t, "An error is expected", func(t require.TestingT) { require.Error(t, err) })
	}
}
