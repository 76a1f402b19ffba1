package checker

import (
	"context"
	"fmt"
	"math/big"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/ethclient"
	"golang.org/x/sync/errgroup"

	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/protocol"
)

// readingTimeout bounds the wait for a state reading, which is a cross-check that a block can do without.
const readingTimeout = 500 * time.Millisecond

// Source is one ledger's validators.
type Source struct {
	Feed control.Ledger
	URLs []string // JSON-RPC
}

// Collect observes every block that a ledger has published or will, until ctx
// ends. It is called on the routes that share that ledger. It shows each publication to also, so that the load sees the same branch.
func (all Routes) Collect(ctx context.Context, chain protocol.Side, source Source, also func(protocol.Side, control.Publication)) error {
	name := all[0].ledgers[chain].name
	var nodes []*ethclient.Client
	for _, url := range source.URLs {
		node, err := ethclient.DialContext(ctx, url)
		if err != nil {
			return fmt.Errorf("collect %s: %w", name, err)
		}
		defer node.Close()
		nodes = append(nodes, node)
	}
	err := source.Feed.Follow(ctx, func(p control.Publication) error {
		also(chain, p)
		var observing errgroup.Group
		for _, c := range all {
			observing.Go(func() error { return c.observePublication(ctx, chain, nodes, p) })
		}
		return observing.Wait()
	})
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("collect %s: %w", name, err)
}

func (c *Checker) observePublication(ctx context.Context, chain protocol.Side, nodes []*ethclient.Client, p control.Publication) error {
	if p.Counterfeit != nil {
		c.ObserveCounterfeit(*p.Counterfeit)
	}
	blocks := make([]Block, len(p.Blocks))
	for i, b := range p.Blocks {
		blocks[i] = Block{Header: b.Header(), Receipts: b.Receipts, Transactions: b.Transactions(), Published: p.At, ExecutionGas: b.Gas.Execution, StateGas: b.Gas.State}
	}
	if len(blocks) > 0 {
		head := &blocks[len(blocks)-1]
		head.Dropped = p.Dropped
		head.Holding, head.Booked = c.ledgers[chain].readBooks(ctx, nodes, head.Header.Hash())
	}
	return c.Observe(chain, blocks...)
}

func (l *blockTree) readBooks(ctx context.Context, nodes []*ethclient.Client, block common.Hash) (holding, booked *big.Int) {
	ctx, cancel := context.WithTimeout(ctx, readingTimeout)
	defer cancel()
	call := ethereum.CallMsg{To: &l.contracts.Token, Data: tokenABI.PackTotalSupply()}
	if l.chain == protocol.Ashgrove {
		call.Data = tokenABI.PackBalanceOf(l.contracts.Custodian)
	}
	return read(ctx, nodes, call, block), read(ctx, nodes, ethereum.CallMsg{To: &l.contracts.Custodian, Data: escrowABI.PackBooked()}, block)
}

// read asks every node at once, since any may be frozen or behind. It returns nil if none answers.
func read(ctx context.Context, nodes []*ethclient.Client, call ethereum.CallMsg, block common.Hash) *big.Int {
	answers := make(chan []byte, len(nodes))
	for _, node := range nodes {
		go func() {
			word, _ := node.CallContractAtHash(ctx, call, block) // an error leaves it empty
			answers <- word
		}()
	}
	for range nodes {
		if word := <-answers; len(word) == common.HashLength {
			return new(big.Int).SetBytes(word)
		}
	}
	return nil
}
