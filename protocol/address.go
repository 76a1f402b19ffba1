package protocol

import (
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
)

// ParseAddress parses an address and verifies its EIP-55 checksum, since money sent to a mistyped address is lost.
func ParseAddress(text string) (common.Address, error) {
	address := common.HexToAddress(text)
	switch {
	case !strings.HasPrefix(text, "0x") || !common.IsHexAddress(text):
		return address, fmt.Errorf("%q is not an address, which is 0x and 40 hexadecimal digits", text)
	case text != strings.ToLower(text) && text != address.Hex():
		return address, fmt.Errorf("%s fails its checksum, so it is probably mistyped", text)
	}
	return address, nil
}
