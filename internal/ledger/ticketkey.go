package ledger

// ticketKey names the setting with the key that signs viewers' tickets. Tickets give no access to
// anything, so no backup has the key, and a cluster that loses it just draws another.
const ticketKey = "ticket-key"

// TicketKey is nil until a coordinator has created the key.
func (l *Ledger) TicketKey() []byte {
	key, _ := l.Setting(ticketKey)
	return key
}

// CreateTicketKey is the command that sets the key, unless there is one.
func CreateTicketKey(key []byte) Command {
	return Command{If: []Setting{{Name: ticketKey}}, Settings: []Setting{{Name: ticketKey, Value: key}}}
}
