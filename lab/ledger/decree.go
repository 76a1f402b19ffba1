package ledger

import (
	"context"
	"encoding/json"
	"errors"

	"trestle.example/trestle/lab/ledger/chain"
	"trestle.example/trestle/lab/ledger/control"
	"trestle.example/trestle/lab/ledger/entry"
)

// decree begins an entry that has no block, and leaves a halt or a catch-up as it is.
func (p *producer) decree() *entry.Entry {
	cursor := p.replica.Cursor()
	return &entry.Entry{Seq: cursor.Seq + 1, Halted: cursor.Halted, CatchUp: cursor.CatchUp}
}

// scheduleFork returns the timestamp from which blocks have Amsterdam's rules. Only the first request sets it.
func (p *producer) scheduleFork(_ context.Context, timestamp uint64) (uint64, error) {
	if p.cfg.Chain.Fork != chain.AmsterdamLater {
		return 0, errors.New("this ledger has no fork to schedule: its chain.fork is not " + string(chain.AmsterdamLater))
	}
	e := p.decree()
	if earlier, isSet := p.replica.ForkTime(); isSet {
		return earlier, nil
	}
	e.ForkTime = max(timestamp, p.replica.Head().Time+1)
	return e.ForkTime, p.propose(e, nil)
}

// counterfeit returns the number of the block that creates the tokens.
func (p *producer) counterfeit(_ context.Context, request control.Counterfeit) (block uint64, err error) {
	e := p.decree()
	earlier, err := p.replica.Reply(request.Key)
	if err != nil {
		return 0, err
	}
	if earlier != nil {
		err = json.Unmarshal(earlier, &block)
		return block, err
	}
	request.Block = p.replica.Head().Number.Uint64() + 1
	e.Key, e.Counterfeit = request.Key, &request
	if e.Reply, err = json.Marshal(request.Block); err != nil {
		return 0, err
	}
	return request.Block, p.propose(e, nil)
}
