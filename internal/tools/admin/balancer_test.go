package admin

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/testrig/evmtest"
)

// What cannot wait must not need a declaration that the one URL is one node.
func TestAnOldBridgeIsPausedAndItsChangesCancelledThroughAnyOneURL(t *testing.T) {
	t.Parallel()
	w := newDeepWorld(t)
	w.schedule(theAdmin, SetTerms(w.ends, Terms{Minimum: 5}))
	age := func(suffix string) {
		for _, contract := range w.ends {
			node := w.ledger(contract.Side)
			node.Pass(300)
			url := node.Serve(t, node)
			contract.Nodes = ethrpc.DialQuorum(contract.ChainID, evmtest.Balance(t, func(evmtest.Request) string { return url })+suffix)
			t.Cleanup(contract.Nodes.Close)
			contract.Fresh.MaxAge = time.Hour
		}
	}
	age("")
	w.Must(Status(t.Context(), w.ends, io.Discard))
	w.Must(w.mine(theGuardian, w.plan(CancelAll(w.ends))...))
	w.send(w.plan(Pause(w.ends))...)

	age("")
	if _, err := propose(t.Context(), Resume(w.bridge, w.ends, false)); !errors.Is(err, ethrpc.ErrCannotTell) || !strings.Contains(err.Error(), ethrpc.OneNode) {
		t.Errorf("a resume, which reads the pause's block, gives %v", err)
	}
	age(ethrpc.OneNode)
	w.send(w.plan(Resume(w.bridge, w.ends, false))...)
}
