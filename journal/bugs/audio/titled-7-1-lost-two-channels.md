# 7.1 in eight titled streams lost two channels

- **Found by:** an independent test of clients, by a model.
- **How it showed:** With titles such as `FL FR FC LFE BL BR SL SR`, the last two streams became a nameless track, and the default lacked them.
- **Cause:** Titles of the side and of the back gave the same label, and a label that repeats ends a mix.
- **Fix:** They give different labels, as in one stream of 7.1. `Lss`, `Lrs`, `Lsr` and `Left Rear Surround` are known too. Only new plans change.
- **Test:** `TestEightTitledStreamsAreOneMixOf7point1`.
- **Cost:** None.
- **Found next, by an independent test of this fix:** A dub titled `pt-BR` after 5.1 became its right back channel. A title now names a back channel only beside its partner (`TestADubForBrazilIsNoBackChannel`).
