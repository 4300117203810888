# Reading TTML by its specification

## The problem
Recipes 3 and 4 made one cue of each paragraph. A span with times of its own showed early, a region counted only if it had an origin in percent, and a sentence with a region for each row came out upside down, since a browser draws a second cue above the first.

## How it was measured
The reference was ttconv, on the W3C's IMSC tests and on IRT's samples of EBU-TT-D. Each document was compared at a moment between every two changes, by the rows that showed. Text that ttconv computes as hidden or wholly transparent counted as not showing. A place was wrong if a region in the top 30% showed at the bottom, or the reverse. The documents are not in this repository.

| documents | other text, before | after | other order, before | after | wrong edge, before | after |
|---|---|---|---|---|---|---|
| 321 of the W3C | 39 | 2 | 15 | 1 | 39 | 0 |
| 61 of IRT | 2 | 0 | 5 | 0 | 0 | 0 |

One of the two has a cue after 100 hours, where wick's clock ends. In the other, wick puts ruby in brackets that ttconv takes for plain text. The one with another order has vertical text.

Of the 53 files of EBU STL in ttconv's tests, 52 show the same rows. In the other, two subtitles overlap in time: wick shows both, and ttconv delays the second.

## Places
| option | verdict |
|---|---|
| A cue for each region, with an exact `line` and `position`. | Not built. Rows 5% apart collide when a player's font is larger than the author's, and Shaka turns cues that show together round. |
| Join all that shows into one cue. | Not built. A sign at the top would drop into the dialogue. |
| Join what shows in each third of the screen. | Chosen. Rows that lie close together are kept in one third, or a border at 67% would split a sentence. |

## Where wick departs from the specification
- TTML's default place is the top left corner. Text that nothing places goes to the bottom centre.
- A document that defines regions and uses none should show nothing. It is shown. If it uses some, other text is hidden, and the import says so.
- Elements of TTML's drafts and of XHTML count as content, and three digits that are too high for frames as milliseconds. Tools write both.
- Timecodes are labels unless a document says otherwise, so a span's time does not count from its paragraph's. If a child would then begin before its parent, the whole document is read as offsets.

## Cost
A paragraph is drawn again at each change within it, and paragraphs with no end pile up in every later cue. Both are quadratic, so both have a limit, with an error that names the cause.

## The rate of SCC
SCC was always counted at 29.97, which is 3.6 s late after an hour for a file that has a PAL master's timecode. The file does not say. Its frame numbers can only rule a rate out, unless it is long, so the film's rate comes first, and the import names the rate unless both are 29.97.
