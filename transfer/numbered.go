package transfer

import (
	"bytes"
	"fmt"
	"regexp"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"trestle.example/trestle/protocol"
)

// The series with a meaning of their own.
const (
	// DefaultSeries is what a command or a URL means when it gives a number and no series.
	DefaultSeries = "default"
	// WindowSeries is the series that Brindle keeps beside an account's balance, for burns that a sponsor sends.
	// A number there may be at most 64 above the highest that was used, and expires once it is 64 below that.
	WindowSeries = "window"
)

// MaxNumber is the last number of a series that can be paid.
const MaxNumber = protocol.MaxRefNumber - 1

// Numbered is a reference that is a number in one of its owner's series. It never equals a text reference, whatever
// the text. testdata/numbered.json has examples.
type Numbered struct {
	// Series is a name of 1 to 18 letters, digits, dots, hyphens and underscores, or "0x" and any 18 bytes in hex.
	Series string `json:"series" doc:"A name of up to 18 characters, or 0x and 18 bytes in hex."`
	Number uint64 `json:"number"`
}

var seriesName = regexp.MustCompile(`^[A-Za-z0-9._-]{1,18}$`)

// Ref returns the 32 bytes by which the ledger knows the reference.
func (n Numbered) Ref() (common.Hash, error) {
	series, isValid := parseSeries(n.Series)
	switch {
	case !isValid:
		return common.Hash{}, fmt.Errorf("%+q is not a series: use 1 to 18 letters, digits, dots, hyphens or underscores, or 0x and 36 hex digits", n.Series)
	case n.Number > MaxNumber:
		return common.Hash{}, fmt.Errorf("the number %d is past the end of a series, which is %d", n.Number, MaxNumber)
	}
	return series.Ref(n.Number), nil
}

func parseSeries(name string) (series protocol.Series, isValid bool) {
	switch {
	case name == WindowSeries:
		return protocol.Window, true
	case strings.HasPrefix(name, "0x"):
		raw, err := hexutil.Decode(name)
		copy(series[:], raw)
		return series, err == nil && len(raw) == len(series)
	}
	copy(series[:], name)
	return series, seriesName.MatchString(name)
}

// NumberedOf reverses Ref. It returns the zero value for a text's hash.
func NumberedOf(ref common.Hash) Numbered {
	series, number, isNumbered := protocol.SplitRef(ref)
	if !isNumbered {
		return Numbered{}
	}
	for _, name := range []string{WindowSeries, string(bytes.TrimRight(series[:], "\x00"))} {
		if named, isValid := parseSeries(name); isValid && named == series {
			return Numbered{name, number}
		}
	}
	return Numbered{hexutil.Encode(series[:]), number}
}

func (n Numbered) String() string { return fmt.Sprintf("number %d of series %s", n.Number, n.Series) }
