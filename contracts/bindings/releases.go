package bindings

import "embed"

// Releases has RELEASE/CONTRACT.hex for each contract to which an earlier release gave other creation code. It is not generated.
//
//go:embed */*.hex
var Releases embed.FS
