package states

import _ "unsafe" // for go:linkname

// layers is how many blocks' trie nodes stay in memory, so a reorg up to that deep restores no state.
// go-ethereum's 128, for which it has no setting, take over a gigabyte with these blocks.
const layers = 8

//go:linkname maxDiffLayers github.com/ethereum/go-ethereum/triedb/pathdb.maxDiffLayers
var maxDiffLayers int

func init() {
	if maxDiffLayers == 0 {
		panic("go-ethereum's path database no longer has the maxDiffLayers that this package lowers")
	}
	maxDiffLayers = layers
}
