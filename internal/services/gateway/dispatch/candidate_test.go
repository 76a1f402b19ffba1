package dispatch

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/client"
	"trestle.example/trestle/client/payments"
	"trestle.example/trestle/internal/plumbing/must"
	"trestle.example/trestle/internal/services/gateway/store"
)

func TestScreeningIsToldEveryAddressThatAnOrderCanPayAndItsLastLedger(t *testing.T) {
	unpaid := []string{"Bridge", "Batches", "Submitter", "FeeTo"} // A gateway takes only orders whose fee goes to its treasury.
	order := client.Authorization{}
	order.Onward = "cedar"
	wanted := []string{`"onward":"cedar"`}
	for i, field := range reflect.VisibleFields(reflect.TypeOf(order)) {
		if address := (common.Address{0x11, byte(i)}); field.Type == reflect.TypeOf(address) && !slices.Contains(unpaid, field.Name) {
			reflect.ValueOf(&order).Elem().FieldByIndex(field.Index).Set(reflect.ValueOf(address))
			wanted = append(wanted, strings.ToLower(address.Hex()))
		}
	}
	told := string(must.Get(json.Marshal(candidateOf("brindle", store.Payment{Request: payments.Request{Order: &order}}))))
	if len(wanted) < 4 || slices.ContainsFunc(wanted, func(text string) bool { return !strings.Contains(told, text) }) {
		t.Errorf("the hook is told %s, and must be told %q", told, wanted)
	}
}
