# Channels' titles chose the wrong default sound

- **Found by:** an independent test of clients, by a model.
- **How it showed:** Mono streams titled "M&E L", "M&E R", "Full Mix L" and "Full Mix R" had the M&E as their default, and so did an audio description. A 5.1 master with one title that wick did not know, such as "Cen" or "LB", had no speech in its default.
- **Cause:** A title that named a channel was thrown away whole, with the mix's name and role. A row of six was cut at its first unknown word. That was partly the cost of [letting titles outweigh guesses](hum-mixed-three-titled-tracks.md).
- **Fix:** What several titles share besides their channels stays as the mix's title. If the known names of six streams lie where 5.1 has them, and include the LFE or are at least four, the rest go by their place. A single letter counts as a number, and "and" as nothing.
- **Tests:** `TestAMixKeepsWhatItsChannelsTitlesSayOfIt`, `TestAnUnknownNameOfAChannelCostsNoSpeech`.
- **Cost:** Six mono languages titled only "Language A" to "Language F" are taken for 5.1, as they were with numbers. Four channels of 3.1 before two unrelated mono tracks are too.
