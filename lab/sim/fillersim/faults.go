package fillersim

import (
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/core/types"

	"trestle.example/trestle/internal/chain/bridge"
	"trestle.example/trestle/internal/testrig/evmtest"
	"trestle.example/trestle/protocol"
)

// fault begins, and returns what ends it, or nil. Only one of a group is under way at a time.
type fault struct {
	name, group string
	begin       func(*world) (end func())
}

var faults = []fault{
	{"reorg at home", "", (*world).reorgHome},
	{"reorg at home", "", (*world).reorgHome},
	{"reorg at the destination", "", (*world).reorgDestination},
	{"crash", "", func(w *world) func() { pick(w, w.hosts...).process = nil; return nil }},
	{"crash after a reorg", "", func(w *world) func() { w.reorgDestination(); pick(w, w.hosts...).process = nil; return nil }},
	{"freeze", "host", func(w *world) func() {
		h := pick(w, w.hosts...)
		h.isOff = true
		return func() { h.isOff = false }
	}},
	{"flaky nodes", "nodes", (*world).flake},
	{"lying node", "nodes", (*world).lie},
	{"stall", "bridge", func(w *world) func() { w.isStalled = true; return func() { w.isStalled = false } }},
	{"pause", "bridge", (*world).pause},
	{"long pause", "bridge", (*world).pauseForADay},
	{"refused filler", "refusal", func(w *world) func() {
		h := pick(w, w.hosts...)
		w.refuse(h.key.Address(), true)
		return func() { w.refuse(h.key.Address(), false) }
	}},
	{"deep reorg and repair", "bridge", (*world).deepReorg},
}

// delays keep fills waiting.
var delays = []fault{
	{"crowd", "pool", (*world).crowd},
	{"crowd", "pool", (*world).crowd},
	{"crash with a hidden mempool", "pool", (*world).hide},
	{"lost replies", "replies", func(w *world) func() { w.dest.losesReplies = 0.6; return func() { w.dest.losesReplies = 0 } }},
}

func (w *world) after(ticks int, do func()) {
	w.undo[w.ticks+1+ticks] = append(w.undo[w.ticks+1+ticks], do)
}

func (w *world) inject(f fault) {
	if w.active[f.group] {
		return
	}
	w.logf("fault: %s", f.name)
	w.reached[f.name]++
	if end := f.begin(w); end != nil {
		w.active[f.group] = true
		w.after(w.between(3, 25), func() {
			w.logf("end of the fault: %s", f.name)
			end()
			w.active[f.group] = false
		})
	}
}

// reorgHome drops, delays, replaces and reorders deposits.
func (w *world) reorgHome() func() {
	w.home.reorg(w.between(1, int(depths[0])-1), func(tx evmtest.Tx) []evmtest.Tx {
		o, isOrder := w.orders[tx.Hash]
		switch fate := w.between(1, 6); {
		case !isOrder || fate > 3:
			return []evmtest.Tx{tx}
		case fate == 1:
			w.after(w.between(0, 20), func() { w.home.queued = append(w.home.queued, tx) })
		case fate == 2:
			other, _ := w.write(o)
			return []evmtest.Tx{other}
		}
		return nil
	})
	return nil
}

func (w *world) reorgDestination() func() {
	defer func(uptake float64) { w.dest.uptake = uptake }(w.dest.uptake)
	w.dest.uptake = pick(w, 0, 0.5, 1)
	w.dest.reorg(w.between(1, int(depths[0])-1), nil)
	w.stops = stops{} // A pause may have gone.
	return nil
}

// crowd keeps the fillers' transactions waiting. Afterwards the versions that they have replaced may run.
func (w *world) crowd() func() {
	w.dest.uptake, w.dest.favoursOld = pick(w, 0, 0, 0.3), true
	return func() { w.dest.uptake = 1 }
}

// hide keeps the fillers' transactions out of blocks, crashes them, and brings those transactions back once they have started again.
func (w *world) hide() func() {
	w.dest.uptake = 0
	w.after(w.between(4, 9), func() {
		hidden := w.dest.pool
		w.dest.pool, w.dest.uptake = map[slot][]evmtest.Tx{}, 1
		for _, h := range w.hosts {
			h.process = nil
		}
		w.after(w.between(5, 9), func() {
			for at, versions := range hidden {
				w.dest.pool[at] = append(versions, w.dest.pool[at]...)
			}
		})
	})
	return func() {}
}

func (w *world) flake() func() {
	nodes, failure := pick(w, w.hosts...).nodes[pick(w, protocol.Sides[:]...)], pick(w, 0.1, 0.4, 1)
	set := func(failure float64) {
		for _, n := range nodes {
			n.failure = failure
		}
	}
	set(failure)
	return func() { set(0) }
}

// lie has one of a filler's three nodes invent deposits, hide the filler's fills, garble its answers or lag.
func (w *world) lie() func() {
	side := pick(w, protocol.Sides[:]...)
	n := pick(w, pick(w, w.hosts...).nodes[side]...)
	switch w.between(1, 3) {
	case 1:
		n.garbles = true
	case 2:
		n.SetLag(time.Duration(w.between(2, 30)) * time.Second)
	case 3:
		if side == protocol.Brindle {
			n.Hide = func(log types.Log) bool { return log.Topics[0] != bridge.RepaidTopic }
			break
		}
		clock := w.now()
		n.Node = &evmtest.Node{Chain: w.home.chain.Clone(&clock)}
		for range depths[0] - 1 {
			invented, _ := w.write(w.usualOrder(senders[0], 100*dollar))
			n.Submit(invented)
			n.MinePending(uint64(clock.Unix()))
		}
	}
	return func() { n.garbles, n.Node = false, &evmtest.Node{Chain: n.ledger.chain} }
}

// settle makes the admin's last calls final.
func (w *world) settle() {
	w.home.chain.Pass(int(depths[protocol.Lanes-1]))
	w.dest.chain.Pass(int(depths[protocol.Lanes-1]))
}

func (w *world) pause() func() {
	l := pick(w, w.home, w.dest)
	w.bridge.Must(w.bridge.Govern(l.side.Inbound(), bridge.Endpoint.PackPause()))
	return w.resume
}

func (w *world) resume() {
	w.bridge.OnBoth(bridge.Endpoint.PackPause())
	w.settle()
	w.bridge.Resume()
	w.settle()
}

// pauseForADay lets the deposits that wait expire.
func (w *world) pauseForADay() func() {
	w.bridge.OnBoth(bridge.Endpoint.PackPause())
	return func() {
		w.dest.chain.Wait(uint64((protocol.MaxLifetime + time.Hour).Seconds()))
		w.resume()
	}
}

// deepReorg reorders deposits that have been delivered, and drops others. The monitor is slow to pause, and the admin then repairs.
func (w *world) deepReorg() func() {
	depth := w.between(int(depths[0]), int(depths[0])+2)
	for _, block := range w.home.chain.Blocks[len(w.home.chain.Blocks)-depth:] {
		for _, tx := range block.Txs {
			if _, isOrder := w.orders[tx.Hash]; !isOrder {
				return nil
			}
		}
	}
	// A deposit below the fork keeps its number, and so its guard.
	blocks, fork := maps.Collect(w.deposited()), w.home.chain.Tip().Number-uint64(depth)
	for recipient, p := range w.payments {
		if block, isDeposited := blocks[recipient]; !isDeposited || block > fork {
			p.unguarded = slices.Collect(maps.Values(p.signed))
		}
	}
	w.home.reorg(depth, func(tx evmtest.Tx) []evmtest.Tx {
		switch w.between(1, 4) {
		case 1:
			return nil
		case 2:
			w.home.queued = append(w.home.queued, tx)
			return nil
		}
		return []evmtest.Tx{tx}
	})
	return func() {
		w.bridge.OnBoth(bridge.Endpoint.PackPause())
		w.settle()
		w.bridge.Repair()
		w.writeOff()
		w.resume()
	}
}
