package transfer

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"trestle.example/trestle/protocol"
)

// ID names a transfer, in text as "cedar/deposits/0/17", or as "deposits/0/17" on a network's first route. A reorg can give
// the number to another transfer, so use the transaction's hash until the transfer is past Confirming.
type ID struct {
	// Route is empty for the first route. An ID that a person wrote may name that route too: see Find.
	Route     string
	Direction protocol.Direction
	Lane      int
	Number    uint64
}

// ParseID reads the form that String writes.
func ParseID(text string) (id ID, err error) {
	parts := strings.Split(text, "/")
	if len(parts) == 4 {
		id.Route, parts = parts[0], parts[1:]
	}
	if len(parts) == 3 {
		id.Direction = protocol.Direction(parts[0])
		id.Lane, _ = strconv.Atoi(parts[1])
		id.Number, _ = strconv.ParseUint(parts[2], 10, 64)
	}
	if !id.Valid() || id.String() != text {
		return ID{}, fmt.Errorf("%q is not a transfer's ID, such as deposits/0/17 or cedar/payouts/2/1", text)
	}
	return id, nil
}

// Valid reports whether a transfer could have this ID.
func (id ID) Valid() bool {
	return slices.Contains(protocol.Directions[:], id.Direction) && id.Lane >= 0 && id.Lane < protocol.Lanes && id.Number > 0
}

// On returns the ID that the same direction, lane and number have on a route.
func (id ID) On(route protocol.Route) ID {
	if id.Route = route.Name; route.IsFirst {
		id.Route = ""
	}
	return id
}

// Find returns the ID's route, and the ID as that route writes it. The error lists the network's routes.
func (id ID) Find(network protocol.Network) (protocol.Route, ID, error) {
	route, err := network.Route(id.Route)
	return route, id.On(route), err
}

func (id ID) String() string {
	text := string(id.Direction) + "/" + strconv.Itoa(id.Lane) + "/" + strconv.FormatUint(id.Number, 10)
	if id.Route == "" {
		return text
	}
	return id.Route + "/" + text
}

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}
