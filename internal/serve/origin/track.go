package origin

// findFile checks that the title has the file that the path names. For a file of a track, it then turns the
// request's key and title into those of the track's own name.
//
// A path begins with a hashed name or with a revision's id. A name always leads to the same bytes. So does the id of
// a revision from release 0.4 or older. The id of a Named revision still leads to its tracks, for programs that build
// paths themselves, but a ledger that is lost may give that id to other media, so no cache may keep the reply.
func (x *exchange) findFile() error {
	id := x.file.Key.Title
	x.byNumber = x.title.Plan.Named && !id.Hashed()
	isTrack := x.title.ID.Hashed()
	if x.file.Kind.IsOfTitle() {
		if isTrack {
			return errNoPath
		}
		return nil
	}
	track := x.title.Plan.Track(x.file.Key.Rendition)
	if track == nil {
		return errNoTrack
	}
	if err := x.checkPrepared(track.Rendition); err != nil {
		return err
	}
	if x.byNumber {
		x.title = x.title.OfTrack(track.Rendition)
		x.file.Key.Title = x.title.ID
	} else if x.title.NameOf(track) != id {
		return errNoTrack
	}
	return x.checkHeight(track.Rendition)
}
