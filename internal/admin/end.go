package admin

import (
	"context"
	"fmt"

	"trestle.example/trestle/internal/audit"
	"trestle.example/trestle/internal/chain"
	"trestle.example/trestle/protocol"
)

// End is the Vault or the Minter.
type End struct {
	Name string
	chain.Bridge
	nodes *chain.Nodes
}

// Bridge is both ends. Ashgrove comes first in everything: its blocks are the slower, so whatever must change on
// both ledgers is then out of step for only one of Brindle's.
type Bridge struct{ Ashgrove, Brindle *End }

// NewBridge reaches a deployment through each ledger's nodes.
func NewBridge(deployment protocol.Deployment, ashgrove, brindle *chain.Nodes) Bridge {
	return Bridge{
		&End{"ashgrove", chain.Bridge{Ledger: ashgrove, End: deployment.Ashgrove}, ashgrove},
		&End{"brindle", chain.Bridge{Ledger: brindle, End: deployment.Brindle}, brindle},
	}
}

// Ends returns the end of that name, or both for an empty name.
func (b Bridge) Ends(name string) ([]*End, error) {
	switch name {
	case "":
		return b.Both(), nil
	case b.Ashgrove.Name:
		return []*End{b.Ashgrove}, nil
	case b.Brindle.Name:
		return []*End{b.Brindle}, nil
	default:
		return nil, fmt.Errorf("%q is not a ledger: say ashgrove or brindle", name)
	}
}

// Both returns the two ends.
func (b Bridge) Both() []*End { return []*End{b.Ashgrove, b.Brindle} }

// Ledgers is the bridge as the audit takes it.
func (b Bridge) Ledgers() audit.Ledgers {
	return audit.Ledgers{Ashgrove: b.Ashgrove.Bridge, Brindle: b.Brindle.Bridge}
}

// reading is a series of views at one block. After a failure it reads nothing more, so err is checked once.
type reading struct {
	ctx  context.Context
	end  *End
	head chain.Header
	err  error
}

func (e *End) read(ctx context.Context) *reading {
	head, err := e.Ledger.Head(ctx)
	return &reading{ctx, e, head, e.wrap(err)}
}

func view[T any](r *reading, input []byte, unpack func([]byte) (T, error)) (value T) {
	if r.err == nil {
		var err error
		value, err = chain.View(r.ctx, r.end.Ledger, r.end.Bridge.Bridge, r.head.Hash, input, unpack)
		r.err = r.end.wrap(err)
	}
	return value
}

func (r *reading) status() chain.Status {
	return chain.Status(view(r, chain.Endpoint.PackStatus(), chain.Endpoint.UnpackStatus))
}

func (e *End) wrap(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", e.Name, err)
}
