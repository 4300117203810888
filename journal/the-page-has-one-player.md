# The page has one player, and carries it

## The problem
The page preferred the browser's own HLS, and loaded hls.js from a CDN for menus. Without the internet it had no menus, and waited
5 s at each start. The browser's player hides a refusal's words, so the page fetched up to 16 cold segments to find them.

## The options
| option | |
|---|---|
| Carry hls.js, and keep the browser's player for browsers without Media Source Extensions. | Two engines and twice the browser tests, for old iPhones alone. The second would still need a way to learn why it failed. |
| Carry hls.js, and use only that. | Chosen. It adds 625 kB to the binary. |

hls.js would fetch `master.m3u8` for each new playback, which asks for admission again and can shorten the ladder. The page now
fetches it once, and hands hls.js the text.

With two nodes of three killed for 5 s during a cold seek, the line said that it was waiting within 0.3 s, and gave the node's reason
after 2.6 s. The picture came about 3 s after the nodes had been started. That run also showed "Picture after a seek in 5 ms" after a wait
of 8 s, because hls.js had moved the seek and so reset the page's clock.
