package bridge

import (
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
)

// Release names a version of the contracts.
type Release string

// The releases whose contracts the programs work with.
const (
	ThisRelease     Release = "this build"
	Release47ddc915 Release = "47ddc915"
	Release530cbd75 Release = "530cbd75"
)

// earlierReleases is oldest first. A contract that a release has no code for was the same in the next.
var earlierReleases = []Release{Release530cbd75, Release47ddc915}

// By returns the creation as a release makes it.
func (c Creation) By(release Release) Creation {
	if earlier, found := c.earlier[release]; found {
		c.Arguments, c.helperWords = earlier.Arguments, earlier.helperWords
	}
	for i := slices.Index(earlierReleases, release); i >= 0 && i < len(earlierReleases); i++ {
		if code, err := bindings.Releases.ReadFile(string(earlierReleases[i]) + "/" + c.Name + ".hex"); err == nil {
			c.Code = common.FromHex(string(code))
			break
		}
	}
	return c
}
