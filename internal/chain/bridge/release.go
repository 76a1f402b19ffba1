package bridge

import (
	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
)

// Release names a version of the contracts.
type Release string

// The releases whose contracts the programs work with.
const (
	ThisRelease     Release = "this build"
	PreviousRelease Release = "530cbd75"
)

// By returns the creation as a release makes it. The previous one's ends take no list of helpers, and ignore one that is given.
func (c Creation) By(release Release) Creation {
	if code, err := bindings.Releases.ReadFile(string(release) + "/" + c.Name + ".hex"); err == nil {
		c.Code, c.helperWords = common.FromHex(string(code)), 0
	}
	return c
}
