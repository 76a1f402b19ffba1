package protocol

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
)

// Amount counts millionths of a dollar, as both tokens do. In text and JSON it is an exact decimal of dollars.
type Amount uint64

// Unit is one dollar.
const Unit Amount = 1_000_000

// Decimals is the number of digits after the point.
const Decimals = 6

var decimal = regexp.MustCompile(`^([0-9]+)(?:\.([0-9]+))?$`)

// ParseAmount reads dollars such as "12" or "12.50". It never rounds.
func ParseAmount(text string) (Amount, error) {
	parts := decimal.FindStringSubmatch(text)
	if parts == nil {
		return 0, fmt.Errorf("%q is not an amount: write dollars in digits, such as 12.50", text)
	}
	fraction := strings.TrimRight(parts[2], "0")
	if len(fraction) > Decimals {
		return 0, fmt.Errorf("%s has more than the token's %d decimal places", text, Decimals)
	}
	millionths, err := strconv.ParseUint(parts[1]+fraction+strings.Repeat("0", Decimals-len(fraction)), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%s is too large to be an amount", text)
	}
	return Amount(millionths), nil
}

func (a Amount) String() string {
	text := fmt.Sprintf("%d.%06d", uint64(a/Unit), uint64(a%Unit))
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}

// MarshalText implements encoding.TextMarshaler.
func (a Amount) MarshalText() ([]byte, error) { return []byte(a.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (a *Amount) UnmarshalText(text []byte) (err error) {
	*a, err = ParseAmount(string(text))
	return err
}
