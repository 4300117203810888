# A profile missed the viewers of a staged title

- **Found by:** an independent test of staging, by a model.
- **How it showed:** `wick profile set` changed only the staged revision, and viewers kept the old ladder. A first fix only made the command fail.
- **Cause:** An import builds on the newest revision.
- **Fix:** A profile's import then reads the live master too. One command airs its new ladder and lists the staged tracks again above it. My first plan reused the plain import, whose probe would have aired any staged subtitles or dubs that lie beside the live master. So the live revision takes nothing new from those files.
- **Test:** `TestAProfileReachesTheViewersOfAStagedTitleAndAirsNothingStaged`.
- **Cost:** The staged revision gets another number and keeps its segments, but a preview that is playing must reload. Earlier staged revisions are deleted now, and not at the promotion.
