package intake

import (
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/services/gateway/store"
	"trestle.example/trestle/protocol"
	"trestle.example/trestle/transfer"
)

// searchOf reads the filters that the index answers. None may be zero, since that would select every payment.
func (s *Server) searchOf(input *listInput) (search store.Search, refused *refusal) {
	search.Metadata = input.Metadata
	if search.Recipient, refused = searchedAddress("recipient", input.Recipient); refused != nil {
		return search, refused
	}
	if search.Sender, refused = searchedAddress("sender", input.Sender); refused != nil {
		return search, refused
	}
	if text := input.Transaction; text != "" && (search.Transaction.UnmarshalText([]byte(text)) != nil || search.Transaction == common.Hash{}) {
		return search, invalid("transaction", "it must be a transaction's hash: 0x and 64 hexadecimal digits")
	}
	if input.Transfer != "" {
		id, err := transfer.ParseID(input.Transfer)
		if err == nil {
			_, search.Transfer, err = id.Find(s.Network)
		}
		if err != nil {
			return search, invalid("transfer", "%v", err)
		}
	}
	return search, nil
}

func searchedAddress(field, text string) (none common.Address, _ *refusal) {
	if text == "" {
		return none, nil
	}
	address, err := protocol.ParseAddress(text)
	if err != nil {
		return none, invalid(field, "%v", err)
	} else if address == none {
		return none, invalid(field, "no payment has the zero address")
	}
	return address, nil
}
