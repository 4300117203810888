# An uncompressed AVI with a palette came out black

**Found by** an independent test of ordinary files, by a model.

**How it showed.** Every picture was black, with no word, as in 0.3.

**Cause.** The demuxer gives the palette with the file's first packet alone, and this decoder reads none from the header. Other codecs with a palette do, and so does this one in QuickTime.

**Fix.** The import refuses such a file, and gives a command that converts it. One in black and white needs no palette, and is taken; the first fix refused it too.

**Test.** `TestAnAVIWhosePaletteASeekWouldLoseIsRefusedWithAdviceThatWorks`, and `TestPicturesFromAPaletteKeepTheirColours` for its twins.

**Cost.** The file must be converted. Titles that exist keep their bytes.
