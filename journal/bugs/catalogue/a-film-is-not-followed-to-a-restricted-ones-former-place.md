# A film is not followed to a restricted one's former place (open)

- **Found by:** an independent test of imports of folders, by a model.
- **How it shows:** Title `a` has dates, and its file moves from `a.mp4` to `c.mp4`. The file of `b` then moves to `a.mp4`. Each import of the folder passes it over as a file of `a`, and succeeds. Viewers of `b` get 500.
- **Cause:** The row has the id `a`, which may get no revision without `--replace`, so its file is not read. `passOverEarlierMaster` goes by the place alone, and only a digest would lead to `b`.
- **Why it is open:** No fix was built. To probe such a row would read a restricted title's earlier master whole at every import. It should be read only if another title has lost its file.
- **Test:** `TestAFilmIsFollowedToTheFormerPlaceOfARestrictedOne`, expected to fail. It also shows that a row with the id `b` moves the title.
