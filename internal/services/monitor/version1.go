package monitor

import (
	"context"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/chain/version1"
	"trestle.example/trestle/protocol"
)

// withInheritance adds to the books of an end that waits for version 1 what that end would inherit now.
func (r reader) withInheritance(ctx context.Context, at ethrpc.Header, books *bridge.Books) (*bridge.Books, error) {
	if r.side == protocol.Ashgrove {
		held, owed, err := version1.Backing(ctx, r.Bridge, at.Hash)
		if err != nil {
			return nil, err
		}
		books.Held, books.Owed = held.Add(held, books.Held), owed
	}
	books.Booked = books.Held
	return books, nil
}
