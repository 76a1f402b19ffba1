package load

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/lab/scenario"
	"trestle.example/trestle/protocol"
)

// One replica is down. The other turns a customer's first order away until it has had the next 63, and refuses the last.
func TestACustomerRetriesAndNeverOutrunsItsWindow(t *testing.T) {
	const orders = 3 * windowSize
	schedule := &scenario.Schedule{Scenario: scenario.Default()}
	for n := range uint64(orders) {
		burn := scenario.Transfer{Amount: scenario.Unit, Request: scenario.Request{ViaGateway: true, Number: n + 1}}
		schedule.Transfers[protocol.Brindle] = append(schedule.Transfers[protocol.Brindle], burn)
	}
	var mu sync.Mutex
	stored := map[uint64]bool{}
	down := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) }))
	defer down.Close()
	up := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var asked payments.Request
		err := json.NewDecoder(r.Body).Decode(&asked)
		mu.Lock()
		defer mu.Unlock()
		switch number := asked.Order.Numbered.Number; {
		case err != nil || (number > windowSize && !stored[number-windowSize]):
			t.Errorf("number %d came before %d was acknowledged (%v)", number, number-windowSize, err)
		case number == 1 && len(stored) < windowSize-1:
			w.WriteHeader(http.StatusTooManyRequests)
		case number == orders:
			w.WriteHeader(http.StatusBadRequest)
		default:
			stored[number] = true
			_, _ = fmt.Fprintf(w, `{"id": %q}`, r.Header.Get("Idempotency-Key"))
		}
	}))
	defer up.Close()

	c := newCompany(schedule, []string{down.URL, up.URL}, []string{"key"})
	c.run(t.Context(), time.Now())
	for i, r := range c.requests[:orders-1] {
		if r.exchange.Payment != fmt.Sprint("brindle-", i) || r.exchange.Refusal != 0 || (i%2 == 0 && r.attempts < 2) {
			t.Errorf("request %d: %+v", i, r)
		}
	}
	if last := c.requests[orders-1]; last.exchange.Payment != "" || last.exchange.Refusal != http.StatusBadRequest || last.attempts != 1 {
		t.Errorf("the refused request: %+v", last)
	}
}
