package transfer

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"trestle.example/trestle/protocol"
)

// Heights is MinBlock for any ledgers of a network, by their users' names. In text it is such as "ethereum:123,cedar:456".
type Heights map[string]uint64

// Named returns a route's least blocks under its ledgers' names.
func (m MinBlock) Named(route protocol.Route) Heights {
	heights := Heights{}
	for side, height := range m {
		if height > 0 {
			heights[route.Ledger(protocol.Side(side))] = height
		}
	}
	return heights
}

// ByRoute returns the least blocks of each route. "ashgrove" also means the home ledger, and "brindle" the destination of the
// route that a command is about. That is the one which it names, or else the one so called, or else the first.
func (h Heights) ByRoute(network protocol.Network, about string) (map[string]MinBlock, error) {
	meant, err := network.Route(about)
	if err != nil {
		return nil, err
	}
	if called, err := network.Route(protocol.Brindle.String()); about == "" && err == nil {
		meant = called
	}
	least := map[string]MinBlock{}
	for _, ledger := range slices.Sorted(maps.Keys(h)) {
		side, routes := protocol.Brindle, []string{ledger}
		switch {
		case ledger == meant.Home || ledger == protocol.Ashgrove.String():
			side, routes = protocol.Ashgrove, network.Names()
		case ledger == protocol.Brindle.String():
			routes[0] = meant.Name
		case !slices.Contains(network.Names(), ledger):
			return nil, fmt.Errorf("%q is no ledger; they are %s, %s", ledger, meant.Home, strings.Join(network.Names(), ", "))
		}
		for _, name := range routes {
			least[name] = least[name].Max(MinBlockOn(side, h[ledger]))
		}
	}
	return least, nil
}

func (h Heights) String() string {
	var parts []string
	for _, ledger := range slices.Sorted(maps.Keys(h)) {
		parts = append(parts, fmt.Sprintf("%s:%d", ledger, h[ledger]))
	}
	return strings.Join(parts, ",")
}

// MarshalText implements encoding.TextMarshaler.
func (h Heights) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler. If a ledger is named twice, the greater height counts.
func (h *Heights) UnmarshalText(text []byte) error {
	if *h = (Heights{}); strings.TrimSpace(string(text)) == "" {
		return nil
	}
	for part := range strings.SplitSeq(string(text), ",") {
		ledger, number, _ := strings.Cut(strings.ToLower(strings.TrimSpace(part)), ":")
		height, err := strconv.ParseUint(number, 10, 63)
		if err != nil {
			return fmt.Errorf("%q is not a minimum block, such as ashgrove:123, brindle:456 or both with a comma", text)
		}
		(*h)[ledger] = max((*h)[ledger], height)
	}
	return nil
}
