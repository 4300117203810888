package catalog

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// These are the words by which restrictions.go knows other systems' columns. They are matched in lower case, with
// spaces between them. Words of other languages than English are mostly stems, since those make compounds.

const (
	foreignEmbargo = `sperrfrist|эмбарго|解禁`
	foreignBlocked = `gesperrt|gelöscht|versteckt|bloqué|supprimé|masqué|bloquead|eliminad|ocult[oa]|bloccat|nascost|geblokkeerd|verborgen|заблокирован|скрыт|非公開`
	foreignPublic  = `veröffentlicht|freigegeben|sichtbar|verfügbar|öffentlich|\baktiv\b|publié|\bactif\b|publicado|\bactivo\b|pubblicato|disponib|gepubliceerd|опубликован`
	foreignPeriod  = `lizenz|rechte|gültig|verfügbar|zeitraum|droits|dispon[ií]|validité|licencia|derechos|vigencia|licenza|diritti|licença|beschikbaar|geldig|лиценз|доступ|期間|기간`
	foreignStart   = `\b(ab|von|seit|vanaf|desde|dal|dès|partir|från|fra|od)\b|start\b|startdat|beginn|freigabe|veröffentlich|erschein|erschien|ausstrahl|` +
		`début|sortie|diffusion|mise en ligne|in[ií]cio|inizio|estren|estreia|lanzamiento|lançamento|uscita|pub+li[ck]a|premi[eèä]r|` +
		`начал|выход|премьер|публикац|релиз|開始|公開|配信|発売|开始|上映|上线|发布|시작|공개|개봉`
	foreignEnd = `\b(bis|fin|fine|fim|hasta|até|tot|al|до|по)\b|\bdo( dnia)?$|ende\b|enddat|abl[aä]uf|frist|sperr|lösch|letzter|jusqu|retrait|retir|échéance|l[ií]mite|d[eé]s?publi|` +
		`caduc|venc|término|scad|verval|verloop|eind|slut|utgå|udløb|utløp|päätty|koniec|końc|wygaś|bitiş|срок|оконч|истеч|конец|снят|終了|期限|停止|结束|截止|到期|下线|종료|만료`
	foreignHistory = `erstell|änder|aufnahme|sendedatum|aktualisier|hinzugefügt|hochgeladen|angelegt|bearbeitet|produkt|dreh|` +
		`création|créé|modifi|ajout|tournage|mise à jour|enregistr|crea[cdzt]|actualiza|grabaci|\balta\b|añadid|inserim|aggiorna|registr|cria[çd]|atualiza|` +
		`aangemaakt|gewijzigd|toegevoegd|skapad|ändrad|oprettet|opprettet|luotu|utworz|dodan|vytvoř|созда|измен|обновл|добавл|загруз|作成|更新|登録|撮影|创建|上传|등록|수정`
)

// endInContext has words that mean an end only beside others: "final date" and "private since", but not "final size" or "private notes".
const endInContext = `\b(max|final)( | .* )?(date|day)\b|\b(dat[ae]|fecha) (max|final)\b|\bfinal( d[aeo]l?\b|$)|` +
	`\b(inactiv(e|ated)|private|unlicen[cs]ed|unreleased|invalid(ated)?|suppressed|eol|dmca) ?(since|from|after|at|on|date|time)\b`

var (
	// restrictingHeading names a restriction, which any cell sets unless it is an unsetFlag.
	restrictingHeading = regexp.MustCompile(`embargo|expir|withdr[ae]w|take ?n? ?down|unpublish|hold ?back|blackout|geo ?block|restrict|encrypt|` +
		`availab(le|ility) ?(from|since|start|at|on|after|until|til|to|through|thru|end|date|window)|` +
		`drm|widevine|fair ?play|play ?ready|(content|copy) ?protect|` + foreignEmbargo + `|` + foreignBlocked + `|` +
		`^(is ?|has ?)?(protect|protected|protection|hidden|private|blocked|deleted|disabled|draft|unavailable|unlisted|` +
		`archived|banned|soft ?deleted|deactivated|delisted|do not publish|hide|inactive|(on |legal )?hold|locked|offline|pulled|removed|retired|revoked|suspended|unreleased|withheld)( flag)?$`)
	// freeHeading names the lack of one.
	freeHeading = regexp.MustCompile(`\b(un|not? |non |never )(restrict|encrypt|protect|expir|embargo|drm)|drm ?free`)
	unsetFlag   = regexp.MustCompile(`^(` + no + `|none|null|nil|nan|n a|na|clear|not required|unrestricted|keine?|[0 ]*)$`)
	setFlag     = regexp.MustCompile(`^(1|t|true|y|yes|on|x|ja|wahr|oui|vrai|s[ií]|sim|да)$`)

	// stateHeading restricts if a cell is a closedState.
	stateHeading = anyWord(`\w*status|(workflow|publish)?state|visib(le|ility)|privacy|access|avail(able|ability)?|publish(ed|ing)?|public|publication|`+
		`released|playable|active|enabled|approved|live|online|on ?air|statut|estado|stato`, `статус|^(is )?(licensed|rights cleared)$`, foreignPublic)
	closedState = regexp.MustCompile(`^(` + no + `|0 0|[✗✘❌])$|\b(not|no longer|archived?|banned|blocked|cancell?ed|closed|coming ?soon|deactivated|deleted|disabled|draft|` +
		`embargo(ed)?|expired|future|held|hidden|(on)?hold|inactive|(in|under|needs) ?review|off ?air|off ?line|paused|pending|private|pulled|rejected|removed|restricted|retired|revoked|` +
		`scheduled|suspended|taken? ?down|trash(ed)?|un ?(approved|available|licensed|listed|published|released)|upcoming|withdrawn|withheld|` +
		`delisted|nicht|entwurf|privat|brouillon|borrador|bozza|rascunho)\b|черновик|` + foreignBlocked)
	undecidedDate = regexp.MustCompile(`^(tb[acd]|to be \w+|(coming )?soon|embargoed)$`)
	// vagueRefusal restricts under a state or a start unless its heading is known to be notAboutPlaying.
	vagueRefusal    = regexp.MustCompile(`^(never|on hold|postponed)$|\b(terminated|denied)\b`)
	notAboutPlaying = regexp.MustCompile(`^last|\b(dvd|blu ?ray|theatrical|cinema|backup|sync|claim|appeal|job|transcod\w+)\b|^(broadcast|start over)$`)

	// periodHeading may be that of either end of the time in which a film plays.
	periodHeading = anyWord(`avail(s|able|ability)?|valid(ity)?|licen[cs](e|ed|ing)|rights|contract|term|period|window|visib(le|ility)`, foreignPeriod)
	fromHeading   = anyWord(`start(s|ing)?|begin(s|ning)?|from|since|after|ab|seit|depuis|desde`)
	startHeading  = anyWord(`publish(ed|ing)?|pub|schedul(e|ed|ing)|sunrise|online|live|released?|launch|air(s|ing)?|broadcast`, fromHeading.String(), foreignStart)
	endHeading    = anyWord(`sunset|offline|off|out|down|delet(e|ed|ion)|remov(e|ed|al)|\w*until|before|to|till?|thru|through|end(s|ed|ing)?|stop(s|ped)?|finish(es)?|`+
		`exp|deadline|due|limit|cutoff|kill(ed)?|purged?|drop(ped)?|pull(ed)?|clos(e|es|ed|ing|ure)|laps(e|es|ed)|leav(e|es|ing)|ceased?|terminat(es?|ed|ion)|renewal|retention|`+
		`archived?|ban(ned)?|(b?lock|trash|recall|retract|reject|discard|suspend|delist|unlist)(ed)?|cancel(l?ed|lation)?|(deactivat|discontinu)(ed?|ion)|disabled?|hid(e|den)|`+
		`hold|(with)?held|paused|revo(ked?|cation)|suspension|not|last (day|date|chance|available|valid|online|live|playable|streaming)`, endInContext, foreignEnd)
	// embargoHeading is that of a time in which a film does not play, so its end is a start.
	embargoHeading = regexp.MustCompile(`embargo\b|embargo(ed)? ?(date|until|till?)|not ?before|` + foreignEmbargo)
	// barHeading is that of anything which keeps a film off the air for as long as it lasts.
	barHeading = regexp.MustCompile(`embargo|hold ?back|blackout|lock|\b(hold|ban)\b|sperr|` + foreignBlocked + `|` +
		`(restrict|hid(e|den)|held|banned|private|suspen|paused|disabled|inactive|offline|down\b|withdr|removed|pulled|delisted|deactivated|revoked|\boff ?air|` +
		`postponed|delayed|confidential|\bnda\b|draft|dmca|\bun(publish|avail|list|releas)|\bnot\b|nicht).*` +
		`(until|expir|\b(till?|to|thru|through|before|bis)\b|\bend)`)
	expiryHeading = regexp.MustCompile(`expir|unpublish|` + endHeading.String())
	// scopeHeading says where or how far a film may play.
	scopeHeading = regexp.MustCompile(`restrict(ions?|ed to)$|availab(le|ility) ?(to|window)$`)

	// timeHeading makes a date of a bare number, which elsewhere may be a size or an id.
	timeHeading = regexp.MustCompile(`date\b|datum|termin\b|\b(date|dat[ao] d|fecha|timestamp|epoch|unix|utc)|\b(at|on)$|дата|日`)
	// historyHeading says only when something happened, unless it is an endHeading too. That has the English words for
	// an end, so any other English heading of a date will do, such as "match date" or "digitised".
	historyHeading = regexp.MustCompile(`\b(date|last|first)?(creat(ed?|ion)|updated?|mod(ified)?|edit|change|added|upload(ed)?|import|export|ingest(ion)?|` +
		`delivery|review|approval|qc|recording|production|filming|shot|shoot|capture|taken|seen|theatrical|cinema|dvd|copyright|event|birth(day)?|` +
		`[mc]time|year|title|name|episode|notes?|comments?|description|summary|synopsis|tags|keywords|slug|ur[il]|(perma)?link|guid|file(name)?|path|folder|image)(at|on|date|time)?\b|` +
		`^[a-z ]*([a-z]{3}ed|date|time|timestamp| at| on|day)( utc| gmt| local)?$|^date of |` + foreignHistory)
	dateWord = regexp.MustCompile(`^(dat[aeo]|datum|fecha|utc|when|дата|日付|日期|날짜)$`)

	// otherSubject is the heading of something other than whether the film plays, whatever its other words are.
	otherSubject = regexp.MustCompile(`^(is |has )?((age restrict(ed|ions?)|public domain|live (action|stream|event|recording))$|` +
		`(subtitles?|(closed )?captions?|cc|audio description|dubs?|transcripts?|comments?|ping|likes|ratings?|sharing|embed(ding)?|autoplay|chat|downloads?|ads?|moneti[sz]ation|` +
		`trailer|poster|artwork|thumbnail|intro|credits|hdr?|uhd|4 ?k|3 ?d) )`)
	// numberHeading is that of numbers which are no dates, though they may look so.
	numberHeading = regexp.MustCompile(`\b(id|no|number|code|sku|version|fee|cost|price|count|views|frame|rating|score|(published|released) by|viewers|credits)$`)
	// paperworkHeading says when a record was touched, even that of a licence.
	paperworkHeading = regexp.MustCompile(`\b(created|added|updated|modified|acquired|signed|checked|verified)( at| on| date)?$`)

	wordInCamelCase = regexp.MustCompile(`(\p{Ll})(\p{Lu})|(\p{Lu})(\p{Lu}\p{Ll})`)
)

const no = `0|f|false|n|no|off|☐|nein|falsch|non|faux|falso|não|nee|onwaar|nej|nie|нет|ложь`

// anyWord matches whole words, so that "live" is not found in "delivery", or else one of some other patterns.
// It allows for headings such as "golivedate".
func anyWord(words string, others ...string) *regexp.Regexp {
	whole := `\b(is|go|not|date)?(` + words + `)+(at|on)?\b|(` + words + `)(date|time)`
	return regexp.MustCompile(strings.Join(append(others, whole), "|"))
}

// isHistory reports whether a heading is known to say only when something happened.
func isHistory(heading string) bool {
	words := wordsOf(heading)
	saysOnlyDate := len(words) > 0 && !slices.ContainsFunc(words, func(word string) bool { return !dateWord.MatchString(word) })
	return saysOnlyDate || historyHeading.MatchString(heading)
}

// spaced turns "OnHold" and "ON_HOLD" into "on hold".
func spaced(text string) string {
	text = strings.ToLower(wordInCamelCase.ReplaceAllString(text, "$1$3 $2$4"))
	return strings.Join(strings.FieldsFunc(text, func(c rune) bool { return unicode.IsSpace(c) || unicode.IsPunct(c) }), " ")
}

func wordsOf(heading string) []string {
	return strings.FieldsFunc(heading, func(c rune) bool { return !unicode.IsLetter(c) })
}
