# A sidecar with a corrected language passed for unchanged

**Found by** an independent test of imports, by a model.

**How it showed.** After `xml:lang` was corrected in a TTML file, `--replace` said "unchanged". The rule that leaves unchanged titles alone brought this in.

**Cause.** Only the files' names and cues were compared.

**Fix.** Their languages are compared too. At first a file that had named none was excused under any other build, for fear that a newer recipe merely saw more. Only recipe 2 sees less, and it read no format that can name its own language, so now only its titles are excused.

**Test.** `TestASidecarThatNamesAnotherLanguageHasChanged`.

**Cost.** None.
