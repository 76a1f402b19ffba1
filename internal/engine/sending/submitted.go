package sending

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/engine/following"
	"trestle.example/trestle/protocol"
)

// MadeBy reports, for each of some offers that are paid, whether the transaction that paid it had one of the orders which among gives for it.
// A reference does not say which of several orders for one transfer used it. The answer is false if the nodes have forgotten the transaction.
func (s *Sponsor) MadeBy(ctx context.Context, paid []*Offer, among func(*Offer) []Authorization) ([]bool, error) {
	places := map[common.Hash][]int{}
	for i, o := range paid {
		hash := o.order.found.Payment.Tx
		places[hash] = append(places[hash], i)
	}
	nodes, hashes, isMade := s.client.Source(s.direction).Nodes, slices.Collect(maps.Keys(places)), make([]bool, len(paid))
	_, err := ethrpc.Each(ctx, nodes, len(hashes), func(ctx context.Context, n int) (none struct{}, _ error) {
		tx, err := nodes.Transaction(ctx, hashes[n])
		if errors.Is(err, ethrpc.ErrNotFound) {
			return none, nil
		} else if err != nil {
			return none, err
		}
		input, isOwn := tx.Data(), following.SenderOf(tx) == s.payer.Address()
		for _, i := range places[hashes[n]] {
			paid[i].IsOwn = isOwn
			isMade[i] = slices.ContainsFunc(among(paid[i]), func(a Authorization) bool { return a.isIn(input) })
		}
		return none, nil
	})
	return isMade, err
}

// LacksAll reports whether a transaction has none of some orders. The answer is false if the nodes have forgotten it.
func (c *Client) LacksAll(ctx context.Context, direction protocol.Direction, hash common.Hash, orders []Authorization) (bool, error) {
	tx, err := c.Source(direction).Nodes.Transaction(ctx, hash)
	if errors.Is(err, ethrpc.ErrNotFound) {
		return false, nil
	}
	return err == nil && !slices.ContainsFunc(orders, func(a Authorization) bool { return a.isIn(tx.Data()) }), err
}

// isIn reports whether a call has the order, in any form and through any contract. Each has the start of its signature, and its deadline.
func (a Authorization) isIn(input []byte) bool {
	start := a.Signature[:min(len(a.Signature), common.HashLength)]
	return bytes.Contains(input, start) && bytes.Contains(input, binary.BigEndian.AppendUint32(nil, uint32(a.ValidBefore)))
}
