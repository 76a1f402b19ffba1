package api

import (
	"net/netip"
	"strings"
)

// lastHop returns the client's address from a header in the form of X-Forwarded-For or of RFC 7239's Forwarded. It may have a port.
//
// SECURITY: the client can forge every entry except the last, and chooses the text of a quoted host in that one.
func lastHop(values []string) (netip.Addr, bool) {
	for entry, _ := cutLast(strings.Join(values, ","), ','); entry != ""; {
		var field string
		field, entry = cutLast(entry, ';')
		if name, value, isPair := strings.Cut(field, "="); isPair && strings.EqualFold(name, "for") {
			field = strings.Trim(value, `"`)
		}
		if withPort, err := netip.ParseAddrPort(field); err == nil {
			return withPort.Addr(), true
		}
		if address, err := netip.ParseAddr(strings.Trim(field, "[]")); err == nil {
			return address, true
		}
	}
	return netip.Addr{}, false
}

// cutLast splits a list at its last separator outside quotes. It reads from the end, so an earlier open quote changes nothing.
func cutLast(list string, separator byte) (last, rest string) {
	for i, isQuoted := len(list)-1, false; i >= 0; i-- {
		if list[i] == '"' && (!isQuoted || !strings.HasSuffix(list[:i], `\`)) {
			isQuoted = !isQuoted
		} else if list[i] == separator && !isQuoted {
			return strings.TrimSpace(list[i+1:]), list[:i]
		}
	}
	return strings.TrimSpace(list), ""
}
