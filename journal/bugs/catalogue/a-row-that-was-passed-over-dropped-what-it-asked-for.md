# A row that was passed over dropped what it asked for

**Found by:** an independent test of imports, by a model.

**How it showed:** an import succeeded without doing what it was asked. After a folder's rename, a withdrawn or staged title got no keys or dates, and `--replace` called a corrected master unchanged. A hand-written row whose id was its file's name neither brought back an earlier master nor made a second title.

**Cause:** a row that looks like a listing's is passed over if a title has or had its file. Only a restriction of a title on air was checked for before the row was dropped.

**Fix:** such a row is bad if it asks for a restriction, media or labels that the title lacks, and the refusal names the row that works. Giving the row the title's id was rejected: a folder would then revise titles that it never made. With `--replace`, a row that no listing would write brings back a living revision's master.

**Test:** `internal/operate/admin/unmet_test.go`.

**Cost:** `--replace` probes a renamed title's master, as it does any other. A folder's `--replace` is refused while a title's earlier master lies there under the title's id.
