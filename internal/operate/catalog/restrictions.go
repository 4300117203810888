package catalog

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"
)

// Other systems export embargoes and takedowns under headings of their own, such as "Available From (UTC)" or
// "status". To ignore such a column would put the film on air, and to guess its meaning might too. So a catalogue is
// refused if a column that wick does not read looks like a restriction, by its heading or by its cells.

// Headings and states are matched in lower case, with spaces between their words.
var (
	// restrictingHeading is enough by itself.
	restrictingHeading = regexp.MustCompile(`embargo|expir|withdr[ae]w|take ?n? ?down|unpublish|hold ?back|blackout|geo ?block|restrict|encrypt|` +
		`availab(le|ility) ?(from|since|start|at|on|after|until|til|to|through|thru|end|date|window)|` +
		`^(is ?|has ?)?(drm|protect|protected|protection|hidden|private|blocked|deleted|disabled|draft|unavailable|unlisted)$`)

	// windowHeading is enough if the column holds any date.
	windowHeading = anyWord(`avail(s|able|ability)?|valid(ity)?|licen[cs](e|ed|ing)|rights|window|publish(ing)?|schedul(e|ed|ing)|visib(le|ility)|` +
		`sunrise|sunset|online|offline|live|delet(e|ed|ion)|remov(e|ed|al)|start(s|ing)?|begin(s|ning)?|\w*until|` +
		`from|since|after|before|to|till?|thru|through|end(s|ed|ing)?|stops?|ab|von|bis|fin|hasta|desde`)
	yearsOfWindow = regexp.MustCompile(`\b(from|until|till?|to|through|end of|ends|ended|expire[sd]|q[1-4]|\d{4} ?[-–]) ?\d{4}\b`)

	// stateHeading is enough if a cell is a closedState.
	stateHeading = anyWord(`\w*status|(workflow|publish)?state|visib(le|ility)|privacy|access|avail(able|ability)?|publish(ed|ing)?|public|publication|` +
		`released|playable|active|enabled|approved|live|online|on ?air|drm free`)
	closedState = regexp.MustCompile(`^(0|f|false|n|no|off)$|\b(not|no longer|archived?|banned|blocked|cancell?ed|closed|coming ?soon|deactivated|deleted|disabled|draft|` +
		`embargo(ed)?|expired|held|hidden|(on)?hold|inactive|(in|under|needs) ?review|off ?air|off ?line|paused|pending|private|pulled|rejected|removed|restricted|retired|revoked|` +
		`scheduled|suspended|taken? ?down|un ?(approved|available|licensed|listed|published|released)|upcoming|withdrawn|withheld)\b`)

	// flagHeading is enough unless every cell is an unsetFlag.
	flagHeading = regexp.MustCompile(`drm|widevine|fair ?play|play ?ready|(content|copy) ?protect|` +
		`^(is ?)?(archived|banned|hide|inactive|(on |legal )?hold|locked|offline|pulled|removed|retired|revoked|suspended|unreleased|withheld)( flag)?$`)
	unsetFlag = regexp.MustCompile(`^(0|f|false|n|no|off|none|null|n a|clear|not required|)$`)

	// premiereHeading and timeHeading make a date of a bare number, which elsewhere may be a size or an id.
	premiereHeading = anyWord(`released?|premieres?|launch|air(s|ing)?|broadcast|published|publication`)
	timeHeading     = regexp.MustCompile(`date\b|datum|\b(date|fecha|timestamp|epoch|unix|utc)|\b(at|on)$`)

	// A past date may be an expiry under any heading that wick does not know, and no list has every language's word
	// for that. So the harmless headings are listed. In English one word is enough, since the patterns above find a
	// restriction among the rest. In other languages every word must be known.
	historyHeading = regexp.MustCompile(`\b(date|last|first)?(creat(ed?|ion)|updated?|modified|edit(ed)?|changed?|added|upload(ed)?|import(ed)?|export(ed)?|ingest(ed|ion)?|` +
		`deliver(ed|y)|validated|verified|checked|review(ed)?|approv(ed|al)|qc|record(ed|ing)|produc(ed|tion)|film(ed|ing)|shot|shoot|captured?|aired|premiered|posted|` +
		`received|acquired|purchased?|submitted|(en|trans)coded|processed|scanned|synced|saved|seen|viewed|played|watched|accessed|theatrical|copyright|event|` +
		`[mc]time|year|title|name|episode|notes?|comments?|description)(at|on|date|time)?\b`)
	historyWord = regexp.MustCompile(`^(dat[aeo]|datum|fecha|day|time|datetime|timestamp|utc|дата|日付|日期|de|di|d|du|la|le|el|il|am|em|op|` +
		`(erstell(ungs)?|änderungs|erscheinungs|veröffentlichungs|aufnahme|sende)datum|erstellt|geändert|aktualisiert|hinzugefügt|veröffentlicht|erschienen|erstausstrahlung|kinostart|zuletzt|` +
		`création|créé|modification|modifié|ajout|ajouté|sortie|tournage|creación|creado|modificación|modificado|actualización|actualizado|estreno|lanzamiento|publicación|` +
		`creazione|creato|modifica|uscita|pubblicazione|criação|criado|atualização|atualizado|estreia|lançamento|aangemaakt|gewijzigd|skapad|premiär|utworzenia|premiery|` +
		`создания|изменения|выхода|премьеры|(作成|更新|公開|発売)日時?|(创建|更新|上映|发布)(日期|时间)|등록일|수정일|개봉일)$`)
	// prose begins with more words than any date does.
	prose = regexp.MustCompile(`^(\pL+[^\pL\d]+){4}`)

	// otherSubject is the heading of something other than whether the film plays, whatever its other words are.
	otherSubject = regexp.MustCompile(`^(age restrictions?$|(subtitles?|captions?|comments?|downloads?|ads?|trailer|poster|artwork|thumbnail|hdr?|uhd) )`)
	// numberHeading is that of numbers which are no dates, though they may look so.
	numberHeading = regexp.MustCompile(`\b(id|no|number|code|sku|version|fee|cost|price|count|views|frame)$`)
	fullYear      = regexp.MustCompile(`\b\d{4}\b`)

	wordInCamelCase = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(\p{Lu})(\p{Lu}\p{Ll})`)
)

// anyWord matches whole words, so that "live" is not found in "delivery". It allows for headings such as "golivedate".
func anyWord(words string) *regexp.Regexp {
	return regexp.MustCompile(`\b(is|go|not|date)?(` + words + `)+(at|on)?\b|(` + words + `)(date|time)`)
}

const (
	// maxStateLength is that of the longest cell that is a state and not prose, and maxDatedLength of one searched for a date.
	maxStateLength = 48
	maxDatedLength = 80
	// furthestZone is how far ahead of UTC a local time can be, such as that of a row's last edit.
	furthestZone = 14 * time.Hour
	// clockSkew is how far ahead the clock of the system that wrote the catalogue may be.
	clockSkew = time.Minute
)

// ignoredColumn is one that wick does not read.
type ignoredColumn struct {
	at                                        int
	heading                                   string
	isRestriction, isWindow, isState, isFlag  bool
	isPremiere, isTime, isNumber, mayBeExpiry bool
}

func (h *header) ignoredColumns() (columns []ignoredColumn) {
	for i, heading := range h.cells {
		if slices.Contains(h.place[:], i) {
			continue
		}
		words := strings.Join(wordsOf(spaced(h.written[i])), " ")
		c := ignoredColumn{at: i, heading: heading, isNumber: numberHeading.MatchString(words)}
		if !otherSubject.MatchString(words) {
			c.isRestriction = restrictingHeading.MatchString(strings.Join(wordsOf(heading), " "))
			c.isWindow = !c.isNumber && windowHeading.MatchString(words)
			c.isFlag = flagHeading.MatchString(words) && !strings.HasSuffix(words, "free")
			c.isState = !c.isFlag && stateHeading.MatchString(words)
			c.isPremiere = premiereHeading.MatchString(words)
			speaksOfTime := c.isWindow || c.isPremiere || timeHeading.MatchString(words)
			c.isTime = speaksOfTime && !c.isNumber
			c.mayBeExpiry = !c.isPremiere && !c.isNumber && !isHistory(words)
		}
		columns = append(columns, c)
	}
	return columns
}

// isHistory reports whether a heading is known to say only when something happened.
func isHistory(heading string) bool {
	words := wordsOf(heading)
	allKnown := len(words) > 0 && !slices.ContainsFunc(words, func(word string) bool { return !historyWord.MatchString(word) })
	return allKnown || historyHeading.MatchString(heading)
}

// spaced turns "OnHold" and "ON_HOLD" into "on hold".
func spaced(text string) string {
	text = strings.ToLower(wordInCamelCase.ReplaceAllString(text, "$1$3 $2$4"))
	return strings.Join(strings.FieldsFunc(text, func(c rune) bool { return unicode.IsSpace(c) || unicode.IsPunct(c) }), " ")
}

func wordsOf(heading string) []string {
	return strings.FieldsFunc(heading, func(c rune) bool { return !unicode.IsLetter(c) })
}

func (c ignoredColumn) checkHeading() error {
	if c.isRestriction {
		return c.refuse("")
	}
	return nil
}

func (c ignoredColumn) checkCell(row []string, now time.Time) error {
	if c.at >= len(row) || row[c.at] == "" { // a row may end before the columns with no heading
		return nil
	}
	if cell := row[c.at]; c.closes(cell) || c.setsDate(strings.ToLower(cell), now) {
		return c.refuse(", with " + quote(cell) + ",")
	}
	return nil
}

func (c ignoredColumn) closes(cell string) bool {
	if c.isFlag {
		return !unsetFlag.MatchString(spaced(cell))
	}
	return c.isState && len(cell) <= maxStateLength && closedState.MatchString(spaced(cell))
}

func (c ignoredColumn) refuse(evidence string) error {
	return fmt.Errorf(`the column %s%s looks like a restriction, which wick would not apply: if it says when titles play, call it "available_from" or `+
		`"available_until". Otherwise remove the column, and any rows that must not play`, quote(c.heading), evidence)
}

// setsDate finds any date of a period or under an unknown heading, and a date in the future under any heading.
func (c ignoredColumn) setsDate(cell string, now time.Time) bool {
	isCode := c.isNumber && !fullYear.MatchString(cell)
	if len(cell) > maxDatedLength || !strings.ContainsAny(cell, "0123456789") || isCode {
		return false
	}
	cell = strings.Join(strings.Fields(cell), " ")
	readings := readDates(writtenDates, cell, now)
	if c.isTime && len(readings) == 0 {
		readings = append(readDates(vagueDates, cell, now), readCount(cell)...)
	}
	if c.isWindow {
		return len(readings) > 0 || yearsOfWindow.MatchString(cell)
	}
	if c.mayBeExpiry && len(readings) > 0 && !prose.MatchString(cell) {
		return true
	}
	return slices.ContainsFunc(readings, func(r dateReading) bool {
		if r.hasZone || c.isPremiere {
			return r.at.After(now.Add(clockSkew))
		}
		return r.at.After(now.Add(furthestZone))
	})
}
