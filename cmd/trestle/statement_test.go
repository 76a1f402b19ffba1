package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

func TestAStatementIsAskedForAgainOnlyWhileTheNodeRateHidesABalance(t *testing.T) {
	const pruned = "The nodes no longer have that block's state."
	answers := []transfer.Statement{
		{Brindle: transfer.Book{Opening: transfer.Balance{Missing: pruned}, Closing: transfer.Balance{Missing: transfer.NodeRateSpent}}},
		{Brindle: transfer.Book{Opening: transfer.Balance{Missing: pruned}, Closing: transfer.Balance{Amount: new(protocol.Amount(7))}}},
	}
	var asked atomic.Int64
	replica := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(answers[min(asked.Add(1)-1, 1)])
	}))
	defer replica.Close()

	got, err := (&statementFlags{api: replicas{replica.URL}}).fetch(t.Context(), nil)
	if closing := got.Brindle.Closing; err != nil || closing.Amount == nil || closing.Missing != "" || asked.Load() != 2 {
		t.Errorf("after %d requests the closing balance is %+v, and the error %v", asked.Load(), closing, err)
	}
}
