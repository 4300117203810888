# A burst of posters paged the operator

**Found by** an independent test of the shipped alerts, by a model.

**How it showed.** One client asked for 100 posters at once. Most got the documented 429, and `WickPlaybackIsRefused` fired, though nobody was watching.

**Cause.** The rule took every reason that it did not list for refused playback.

**Fix.** It leaves out `stills_busy`. One table now gives each reason its alert.

**Test.** `TestEachReasonFiresItsAlertAndNoOther`.
