package intake

import (
	"errors"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/chain/ethrpc"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
)

// The key may sponsor 50,000 gas. A compact burn counts 20,000 under Osaka, and 28,000 under Amsterdam.
func TestEachTransactionOfAnOrderCountsAtTheLedgersPrices(t *testing.T) {
	for isAmsterdam, allowed := range map[bool]int{false: 1, true: 0} {
		f := newFixture(t)
		f.LastHead = func(protocol.Side) ethrpc.Header { return ethrpc.Header{IsAmsterdam: isAmsterdam} }
		must.Get(f.as("limited").Create(t.Context(), "first", signedBurn(1)))
		order := store.Payment{Seq: 1, Caller: "limited", Request: signedBurn(1)}
		for again := range allowed + 1 {
			if refusal := must.Get(f.CountAgain(t.Context(), f.Route, []store.Payment{order}))[1]; errors.Is(refusal, store.ErrLimit) != (again == allowed) {
				t.Errorf("with Amsterdam %t, transaction %d got %v", isAmsterdam, 2+again, refusal)
			}
		}
		f.wantRefusal("another order", f.send("limited", create, "second", textOf(signedBurn(2))), payments.LimitExceeded, "")
	}
}

func TestAReplacedKeysLimitEndsWithIt(t *testing.T) {
	old, next := store.Key{Key: payments.Key{Revoked: time.Now()}}, store.Key{}
	for want, keys := range map[time.Time][]store.Key{{}: {old, next}, old.Revoked: {old}} {
		all := directory{Directory: &store.Directory{Accounts: map[string]*store.Account{"partner": {Keys: keys}}}, file: &declared{}}
		if got := all.keysNamed("partner", ""); len(got) != 1 || got[0].Revoked != want {
			t.Errorf("of %d keys, these count: %+v", len(keys), got)
		}
	}
}
