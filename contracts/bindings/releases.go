package bindings

import "embed"

// Releases has RELEASE/CONTRACT.hex for each contract to which an earlier release gave other creation code, and for all ends,
// modules and records of 0.4.0. It is not generated.
//
//go:embed */*.hex
var Releases embed.FS
