package api

import (
	"encoding/hex"
	"encoding/json"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"trestle.example/trestle/transfer"
)

// Transfers are nearly all that the API sends, so they are encoded without reflection. A test compares the result with that of
// encoding/json, with every field set and unset.

// transferBytes is the usual length of a transfer's JSON.
const transferBytes = 1_000

// object is JSON that ends inside an object. A method that adds a member leaves out a zero value, unless it is required.
type object []byte

const required, optional = true, false

func (o object) key(name string) object {
	if o[len(o)-1] != '{' {
		o = append(o, ',')
	}
	return append(append(append(o, '"'), name...), '"', ':')
}

func (o object) text(name, value string, isRequired bool) object {
	if isRequired || value != "" {
		o, _ = jsontext.AppendQuote(o.key(name), value) // It replaces what is not UTF-8.
	}
	return o
}

func (o object) hex(name string, value []byte, isRequired bool) object {
	if !isRequired && slices.Max(value) == 0 {
		return o
	}
	return append(hex.AppendEncode(append(o.key(name), `"0x`...), value), '"')
}

func (o object) number(name string, value uint64, isRequired bool) object {
	if !isRequired && value == 0 {
		return o
	}
	return strconv.AppendUint(o.key(name), value, 10)
}

func (o object) time(name string, value time.Time) object {
	if value.IsZero() {
		return o
	}
	return append(value.AppendFormat(append(o.key(name), '"'), time.RFC3339Nano), '"')
}

func (o object) progress(name string, value transfer.Progress) object {
	if value == (transfer.Progress{}) {
		return o
	}
	return append(append(o.key(name), '{').number("have", value.Have, required).number("need", value.Need, required), '}')
}

func (o object) tx(name string, tx *Tx) object {
	if tx == nil {
		return o
	}
	o = append(o.key(name), '{').text("ledger", tx.Ledger, required).text("ledger_name", tx.LedgerName, required)
	o = o.hex("hash", tx.Hash[:], required).number("block", tx.Block, optional)
	return append(o.time("time", tx.Time).progress("confirmations", tx.Confirmations), '}')
}

// rare adds an optional member by reflection.
func rare[T comparable](o object, name string, value T) object {
	if value == *new(T) {
		return o
	}
	return append(o.key(name), marshal(value)...)
}

func marshal(value any) []byte {
	text, _ := json.Marshal(value) // The API's types always encode.
	return text
}

func (t *Transfer) appendJSON(to []byte) []byte {
	o := object(append(to, '{')).text("stage", string(t.Stage), required).text("reason", string(t.Reason), optional)
	o = strconv.AppendBool(o.text("explanation", t.Explanation, required).key("final"), t.Final)
	o = rare(o, "late", t.IsLate).time("expected_at", t.ExpectedAt).text("route", t.Route, optional)
	o = o.text("direction", string(t.Direction), required).text("id", t.ID, optional)
	o = rare(o, "version1", t.IsVersion1).text("kind", t.Kind, optional).hex("sender", t.Sender[:], optional).hex("recipient", t.Recipient[:], optional)
	if t.Amount != 0 {
		o = o.text("amount", t.Amount.String(), required)
	}
	if o = o.text("fee_wei", t.FeeWei, optional).hex("ref", t.Ref[:], optional); t.Numbered != (transfer.Numbered{}) {
		o = append(append(o.key("numbered"), '{').text("series", t.Numbered.Series, required).number("number", t.Numbered.Number, required), '}')
	}
	o = rare(rare(rare(rare(o.time("deadline", t.Deadline), "order_fee", t.OrderFee), "offer", t.Offer), "fill", t.Fill), "onward", t.Onward)
	o = o.text("to", t.To, optional).hex("refund_to", t.RefundTo[:], optional).text("first_leg", t.FirstLeg, optional)
	o = o.tx("source", &t.Source).progress("signatures", t.Signatures).tx("destination", t.Destination)
	o = rare(o.text("skipped", string(t.Skipped), optional), "void", t.Void)
	o = rare(rare(o, "debt", t.Debt), "paid_out", t.PaidOut).hex("paid_by", t.PaidBy[:], optional)
	return append(rare(o, "refund", t.Refund), '}')
}

func (p TransferPage) encode() []byte {
	o := object(append(make([]byte, 0, (len(p.Transfers)+1)*transferBytes), `{"transfers":[`...))
	for i := range p.Transfers {
		if i > 0 {
			o = append(o, ',')
		}
		o = p.Transfers[i].appendJSON(o)
	}
	o = append(append(o, ']').text("next", p.Next, optional).key("as_of"), marshal(p.AsOf)...)
	return append(o.time("pruned_before", p.PrunedBefore), '}', '\n')
}

func (e Event) appendJSON(to []byte) []byte {
	if e.Transfer == nil {
		return append(to, marshal(e)...)
	}
	o := object(append(to, '{')).text("id", e.ID, required).text("type", e.Type, required).text("route", e.Route, required)
	o = o.text("ledger", e.Ledger, required).text("ledger_name", e.LedgerName, required).number("block", e.Block, required).hex("block_hash", e.BlockHash[:], optional)
	return append(e.Transfer.appendJSON(o.key("transfer")), '}')
}
