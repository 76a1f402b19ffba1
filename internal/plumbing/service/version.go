package service

import "runtime/debug"

// version is set by the linker in a release.
var version string

// Version names this build: a release's tag, or else what the Go toolchain recorded.
func Version() string {
	if info, recorded := debug.ReadBuildInfo(); version == "" && recorded {
		return info.Main.Version
	}
	return version
}
