# A sidecar with a corrected language passed for unchanged

**Found by** an independent test of imports, by a model.

**How it showed.** After `xml:lang` was corrected in a TTML file, `--replace` said "unchanged". The rule that leaves unchanged titles alone brought this in.

**Cause.** Only the files' names and cues were compared.

**Fix.** Their languages are compared too.

**Test.** `TestASidecarThatNamesAnotherLanguageHasChanged`.

**Cost.** None.
