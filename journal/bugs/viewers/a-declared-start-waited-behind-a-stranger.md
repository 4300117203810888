# A start that said so waited for 30 s, because of a stranger's request

- **Found by:** an independent review of the design, by a model.
- **How it showed:** A viewer resumed at segment 3 with CMCD's `su`, while the source was silent. It got its 503 after 30 s.
- **Cause:** Its node had just given segment 2 to somebody else, and took that to overrule the player's word.
- **Fix:** A node remembers what it served by ticket.
- **Test:** `TestADeclaredStartIsJudgedByItsOwnTicket`.
- **Cost:** A node keeps an entry for each recent request with a ticket, where it kept one for each segment.
