package bridge

import (
	"cmp"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/contracts/bindings"
)

// Release names a version of the contracts, by the folder of package bindings that has their code.
type Release string

// The releases whose contracts the programs work with.
const (
	ThisRelease     Release = "this build"
	ReleaseBa396d73 Release = "ba396d73"
	Release47ddc915 Release = "47ddc915"
	Release530cbd75 Release = "530cbd75"
)

// String gives the number by which users know the release.
func (r Release) String() string {
	return cmp.Or(map[Release]string{ReleaseBa396d73: "release 0.4.0", Release47ddc915: "release 0.3.0", Release530cbd75: "release 0.2.0"}[r], string(r))
}

// HasParts reports whether the release's ends have modules and records. The empty name means this build.
func (r Release) HasParts() bool { return r != Release47ddc915 && r != Release530cbd75 }

// earlierReleases is oldest first. A contract that a release has no code for was the same in the next.
var earlierReleases = []Release{Release530cbd75, Release47ddc915, ReleaseBa396d73}

// By returns the creation as a release makes it.
func (c Creation) By(release Release) Creation {
	for i := slices.Index(earlierReleases, release); i >= 0 && i < len(earlierReleases); i++ {
		if code, err := bindings.Releases.ReadFile(string(earlierReleases[i]) + "/" + c.Name + ".hex"); err == nil {
			c.Code = common.FromHex(string(code))
			return c.withEarlierArguments(release)
		}
	}
	return c
}

// withEarlierArguments takes the parts out of an end's arguments for 0.3.0, and for 0.2.0 the helpers too.
func (c Creation) withEarlierArguments(release Release) Creation {
	if c.helperWords == 0 || release.HasParts() {
		return c
	}
	configSize := len(c.Arguments) - c.helperWords*common.HashLength
	config, helpers := c.Arguments[:configSize], c.Arguments[configSize+(1+partsWords)*common.HashLength:]
	if release == Release530cbd75 {
		c.Arguments, c.helperWords = config, 0
		return c
	}
	offset := common.BigToHash(big.NewInt(int64(configSize + common.HashLength)))
	c.Arguments, c.helperWords = slices.Concat(config, offset[:], helpers), c.helperWords-partsWords
	return c
}
